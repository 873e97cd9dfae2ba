//! Builds protocol values from arbitrary bytes. Most numbers are small, so that terms, LSNs and
//! ids often match, and the others are near the limits of their types.

use bytes::Bytes;
use walbroker_broker_core::{Registration, Reporter};
use walbroker_core::progress::*;
use walbroker_core::protocol::*;
use walbroker_core::rules::Exclusion;
use walbroker_core::*;
use walbroker_log_node_core::UploadOutcome;

/// The unread bytes. An exhausted input yields zeros.
pub(crate) struct Input<'a>(pub(crate) &'a [u8]);

impl Input<'_> {
    pub(crate) fn take_byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub(crate) fn take_index(&mut self, count: usize) -> usize {
        usize::from(self.take_byte()) % count
    }

    pub(crate) fn take_value<T: Generate>(&mut self) -> T {
        T::generate_value(self)
    }

    /// Replaces a short range of `data` with other bytes.
    pub(crate) fn mutate_bytes(&mut self, data: &mut Bytes) {
        let start = self.take_index(data.len() + 1);
        let end = data.len().min(start + self.take_index(5));
        let length = [end - start, self.take_index(12)][self.take_index(2)];
        let replacement: Vec<_> = (0..length).map(|_| self.take_byte()).collect();
        *data = [&data[..start], &replacement, &data[end..]].concat().into();
    }

    /// Usually returns one of the first `count` multiples of `step`.
    fn take_number(&mut self, count: u64, step: u64) -> u64 {
        match self.take_byte() {
            255 => u64::MAX - self.take_index(3) as u64,
            254 => (1_u64 << 63) - self.take_index(3) as u64,
            253 => 1 << self.take_index(64),
            250.. => self.take_byte().into(),
            byte => u64::from(byte) % count * step,
        }
    }
}

pub(crate) trait Generate {
    fn generate_value(input: &mut Input<'_>) -> Self;
}

macro_rules! generate_with {
    ($input:ident: $($name:ty => $value:expr;)*) => {$(
        impl Generate for $name {
            fn generate_value($input: &mut Input<'_>) -> Self {
                $value
            }
        }
    )*};
}

macro_rules! generate_structs {
    ($($name:ident { $($field:ident),* })*) => {
        generate_with!(input: $($name => Self { $($field: input.take_value()),* };)*);
    };
}

/// `Variant(value)` has one generated field. A repeated variant is more likely.
macro_rules! generate_enums {
    ($($name:ident { $($variant:ident $(($value:ident))? $({ $($field:ident),* })?),* })*) => {
        generate_with!(input: $($name => {
            let variants: &[fn(&mut Input<'_>) -> Self] = &[$(|_input| {
                $(let $value = _input.take_value();)?
                Self::$variant $(($value))? $({ $($field: _input.take_value()),* })?
            }),*];
            variants[input.take_index(variants.len())](input)
        };)*);
    };
}

impl<T: Generate> Generate for Option<T> {
    fn generate_value(input: &mut Input<'_>) -> Self {
        input.take_value::<bool>().then(|| input.take_value())
    }
}

impl<T: Generate> Generate for Box<T> {
    fn generate_value(input: &mut Input<'_>) -> Self {
        Self::new(input.take_value())
    }
}

generate_with! { input:
    bool => input.take_index(2) == 0;
    u64 => input.take_number(8, 1);
    u32 => input.take_number(4, 700) as u32;
    Bytes => vec![0; input.take_number(6, 512) as usize % 5000].into();
    Lsn => Self(input.take_number(6, 512));
    Vec<SegmentIndex> => (0..input.take_index(3)).map(|_| SegmentIndex(input.take_value())).collect();
    Vec<Bytes> => (0..input.take_index(3)).map(|_| input.take_value()).collect();
    Term => Self(input.take_number(5, 1));
    LeaseEpoch => Self(input.take_number(4, 1));
    Generation => Self(input.take_number(2, 1).saturating_add(1));
    WriterId => Self(input.take_number(2, 1));
    MembershipVersion => Self((input.take_number(2, 1) as u32).wrapping_add(1));
    NodeId => Self(input.take_index(5) as u32 + 1);
    TenantId => Self(input.take_number(1, 1) as u32);
    TimelineId => u128::from(input.take_number(1, 1) % 3).into();
    TermHistory => {
        let starts = (0..input.take_index(4)).map(|_| input.take_value());
        Self::from_entries(starts.collect::<Vec<_>>()).unwrap_or_default()
    };
}

generate_structs! {
    Request { timeline, body }
    Vote { membership_version, term, writer, candidacy }
    Elected { membership_version, writer, candidacy, history }
    Append { membership_version, term, lsn, commit_lsn, data }
    Reserve { membership_version, term, lsn, first_end_lsn, end_lsn }
    Subscribe { epoch, lsn, term, max_copy_rate, is_read_only, consumer_version }
    Read { request_id, lsn, max_bytes }
    Fetch { history, commit_lsn, end_lsn, max_bytes }
    LeaseRequest { request_id, membership_version, epoch, is_probe, is_renewal, incarnation }
    TermStart { term, lsn }
    TermPromise { term, writer }
    StreamEpoch { claim, counter }
    LeasePromise { epoch, holder }
    Progress { flush_lsn, commit_lsn, uploaded_lsn, page_durable_lsn, start_lsn, term, lease, is_verified }
    Report { timeline, node, role, progress }
    ReplicaState {
        progress, membership_version, history, promise, writer_promise, witnessed_lsn, stream_epoch,
        is_streaming, is_writer_active, has_writer, alarm, grant_remaining_millis, exclusion, takeover,
        external_consumer,  catalog_version, opened_term, is_empty_after_loss,
        partial_start_lsn, partial_end_lsn, stored_lsn, archived_lsn
    }
    Exclusion { node, generation, partner }
    Flushed { membership_version, term, flush_lsn }
    Fetched { state, lsn, data, pause_micros }
    LeaseReply { request_id, is_granted, promise, uploaded_lsn, stored_segments }
    Refused { tag, refusal }
    Incarnation { generation, boot_count }
}

generate_with! { input:
    Reporter => Self {
        node: input.take_value(),
        role: input.take_value(),
        rack: String::new(),
        incarnation: input.take_value(),
    };
    Registration => Self {
        handle: input.take_number(3, 1) as u32,
        timeline: input.take_value(),
        is_publisher: input.take_value(),
        tenant: input.take_value(),
        has_no_consumer: input.take_value(),
fork_lsn: input.take_value(),
    };
}

generate_enums! {
    RequestBody {
        Append(value), Append(value), Append(value), Append(value), Append(value), Vote(value),
        Elected(value), Elected(value), Subscribe(value), Unsubscribe(value), Credit(value),
        Recover(value), GetState, Read(value), Fetch(value), Lease(value), Uploaded(value),
        Reserve(value), Forwarded(value), Durable(value), Backfill(value)
    }
    ReplyBody { Fetched(value), Fetched(value), Voted(value), Flushed(value), Lease(value), Refused(value) }
    Refusal {
        UnknownTimeline, Unverified, NotElected, PermissionDenied, LsnGap { lsn, end_lsn },
        StaleTerm { promised_term, writer_promise }
    }
    RequestTag { Write(value), Fetch, Other }
    SessionRole { Client { tenant }, Consumer { node, tenant }, Peer { node, generation } }
    Candidacy { Open, Reopen(value), TailRecovery }
    NodeRole { LogNode, PageServer }
    Alarm { SegmentMismatch, LogLost }
    UploadOutcome { Stored, Stored, Stored, Failed, Mismatch }
}
