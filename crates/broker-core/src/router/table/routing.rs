//! The data path: from a publisher's rows to the subscribers' rows.

use std::mem;

use walbroker_core::Instant;
use walbroker_core::prefetch::prefetch_object;

use super::entry::{Entry, EntryState, convert_to_tick};
use super::{PREFETCH_COUNT, RoutingTable, StoredReport, compute_routes, iter_subscribers};
use crate::blocks::BlockArray;
use crate::rows::{FullValue, RowWriter};
use crate::{ProtocolError, Rows};

impl RoutingTable {
    /// Stores the rows of `session` and appends them to the subscribers' outboxes.
    pub(in crate::router) fn route_rows(
        &mut self,
        now: Instant,
        session: u16,
        rows: &Rows,
    ) -> Result<(), ProtocolError> {
        // Routing changes these entries while it reads the other sessions' tables.
        let mut entries = mem::take(&mut self.tables[usize::from(session)].entries);
        let result = self.apply_rows(convert_to_tick(now), session, &mut entries, rows);
        self.tables[usize::from(session)].entries = entries;
        result
    }

    /// Returns the oldest batch of `session`. Each call first buffers some dirty reports, so that a
    /// buffer that is always full does not starve them.
    pub(in crate::router) fn take_rows(&mut self, session: u16) -> Rows {
        loop {
            let outbox = self.outboxes.get_mut(session);
            if outbox.count_dirty_handles() == 0 {
                return outbox.take_batch();
            }
            let dirty: Vec<_> = (0..PREFETCH_COUNT)
                .map_while(|_| outbox.pop_dirty())
                .collect();
            self.prefetch_handles(session, dirty.iter().map(|(handle, _)| *handle));
            self.write_reports(session, &dirty);
            let outbox = self.outboxes.get_mut(session);
            if outbox.has_full_batch() {
                return outbox.take_batch();
            }
        }
    }

    /// Queues the reports in `slot_mask` for a new registration, which has just read them. If the
    /// buffer has capacity, they are written while they are still in the cache.
    pub(super) fn queue_snapshot(&mut self, session: u16, handle: u32, slot_mask: u16) {
        let outbox = self.outboxes.get_mut(session);
        if outbox.reserve_row() {
            self.write_reports(session, &[(handle, slot_mask)]);
        } else {
            outbox.mark_dirty(handle, slot_mask);
        }
    }

    /// Appends a full row for each bit of the slot masks in `handles`.
    fn write_reports(&mut self, session: u16, handles: &[(u32, u16)]) {
        let writer = &mut self.outboxes.get_mut(session).writer;
        let table = &self.tables[usize::from(session)];
        for &(handle, slot_mask) in handles {
            // A dirty bit may outlive its registration or its publisher.
            if table.entries[handle].state == EntryState::Vacant {
                continue;
            }
            let topic = &self.topics[table.details[handle].topic as usize];
            for (member, slot) in topic.iter_publishers() {
                if slot_mask & 1 << slot != 0
                    && member.session != session
                    && (table.tenant.is_some() || !topic.is_foreign(&self.tables, member.session))
                    && table.details[handle]
                        .accepts_publisher(self.tables[usize::from(member.session)].tenant)
                    && let Some(report) =
                        StoredReport::from_member(&self.tables, member, table.tenant)
                {
                    let version = report.get_version();
                    let value = FullValue::for_delivery(topic.timeline, report.source, &version);
                    writer.write_full_row(handle, slot, &value);
                }
            }
        }
    }

    fn apply_rows(
        &mut self,
        tick: u32,
        session: u16,
        entries: &mut BlockArray<Entry>,
        rows: &Rows,
    ) -> Result<(), ProtocolError> {
        // An I/O thread wrote both columns, so they are in the cache of another core.
        prefetch_object(&*rows.keys);
        prefetch_object(&*rows.values);
        // A prefetch waits for its TLB miss, so only a loop this short overlaps the misses.
        (rows.iter_keys())
            .filter_map(|key| entries.get(key.get_handle()))
            .for_each(prefetch_object);
        let mut values = rows.read_values()?;
        for key in rows.iter_keys() {
            let handle = key.get_handle();
            // The client publishes on a refused handle too, because it does not know which it is.
            let entry = (entries.get_mut(handle)).filter(|entry| entry.state != EntryState::Vacant);
            if key.get_step() != 0 {
                let Some(delta) = values.read_delta(key.get_step()) else {
                    return Err(ProtocolError::MalformedRows);
                };
                let Some(entry) = entry else { continue };
                if !entry.has_value() {
                    return Err(ProtocolError::MissingBase(handle));
                }
                entry.apply_delta(tick, &delta);
                self.forward_row(session, handle, entry, |writer, handle, slot| {
                    writer.write_delta(handle, slot, &delta);
                });
            } else {
                let version = values.read_version()?;
                let Some(entry) = entry else { continue };
                let table = &mut self.tables[usize::from(session)];
                let source = (table.source)
                    .filter(|_| entry.state != EntryState::Subscriber)
                    .ok_or(ProtocolError::NotPublisher(handle))?;
                let details = &mut table.details[handle];
                table.counts.report_count += u32::from(!entry.has_value());
                entry.set_version(details, tick, &version);
                let topic = &self.topics[details.topic as usize];
                entry.set_routes(compute_routes(&self.tables, topic, session, handle));
                let value = FullValue::for_delivery(topic.timeline, &source, &version);
                self.forward_row(session, handle, entry, |writer, handle, slot| {
                    writer.write_full_row(handle, slot, &value);
                });
            }
        }
        values.check_end()
    }

    #[inline(always)]
    fn forward_row(
        &mut self,
        publisher: u16,
        handle: u32,
        entry: &Entry,
        write_row: impl Fn(&mut RowWriter, u32, u8),
    ) {
        if entry.state != EntryState::InlineRoutes {
            return self.forward_by_topic(publisher, handle, entry.slot, write_row);
        }
        let slot = entry.slot;
        for (session, handle) in entry.route_sessions.into_iter().zip(entry.route_handles) {
            if session != publisher {
                (self.outboxes).deliver_row(session, handle, slot, &write_row);
            }
        }
    }

    #[inline(never)]
    fn forward_by_topic(
        &mut self,
        publisher: u16,
        handle: u32,
        slot: u8,
        write_row: impl Fn(&mut RowWriter, u32, u8),
    ) {
        let details = &self.tables[usize::from(publisher)].details[handle];
        let topic = &self.topics[details.topic as usize];
        for member in iter_subscribers(&self.tables, topic, publisher, handle) {
            (self.outboxes).deliver_row(member.session, member.handle, slot, &write_row);
        }
    }
}
