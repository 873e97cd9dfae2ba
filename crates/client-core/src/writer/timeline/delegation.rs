//! Openings that a gateway makes for a client, which outlives the gateway and its `Writer`.
//!
//! The client is identified by the term at which it opened, its *writer term*. A quorum has followed
//! that term, so some member of every quorum has a `writer_promise` of at least that term.
//!
//! - A resumption votes and announces with `Reopen(writer_term)`. That never raises a
//!   `writer_promise`, so it fences nobody, can be repeated, and is refused after a later opening.
//! - Once it is open, a delegated opening stands in no further election. The higher term may be
//!   that of its own client at another gateway, which it would keep preempting.

use walbroker_core::Term;
use walbroker_core::protocol::Candidacy;

use super::TimelineWriter;
use crate::writer::WriterError;

/// How far a `previous_term` may lie above the term that its opening wins. Each failed opening raises
/// a minority's promise by one. Without a limit, a client could exhaust the terms.
const MAX_PREVIOUS_TERM_LEAD: u64 = 1 << 16;

/// What a gateway's client asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Delegation {
    /// Fences every earlier writer. The term of `Opened` is the new writer term.
    Open,
    /// Like `Open`, but is itself fenced by a writer term above this one.
    OpenAfter(Term),
    /// Continues the writer with this writer term, unless there is a higher one.
    Resume(Term),
}

impl Delegation {
    /// Returns the candidacy of the first votes.
    pub fn get_vote_candidacy(self) -> Candidacy {
        match self {
            Self::Open => Candidacy::Open,
            Self::OpenAfter(term) | Self::Resume(term) => Candidacy::Reopen(term),
        }
    }

    /// Returns whether the votes of all members may open the timeline. A new writer needs a quorum
    /// that follows it: a disk loss can erase votes, and its gateway may be gone by then.
    pub fn permits_fast_path(self) -> bool {
        matches!(self, Self::Resume(_))
    }

    /// Returns the term above which this opening must stand again after winning `term`. Only a
    /// higher writer term fences the other candidates that name the same one.
    pub(super) fn find_term_to_exceed(self, term: Term) -> Option<Term> {
        let range = term..=Term(term.0.saturating_add(MAX_PREVIOUS_TERM_LEAD));
        match self {
            Self::OpenAfter(previous_term) if range.contains(&previous_term) => Some(previous_term),
            _ => None,
        }
    }

    /// Returns the candidacy after winning `term` with voters whose highest `writer_promise` is
    /// `promised_writer_term`.
    pub fn get_elected_candidacy(
        self,
        term: Term,
        promised_writer_term: Term,
    ) -> Result<Candidacy, WriterError> {
        match self {
            Self::Open => Ok(Candidacy::Open),
            Self::OpenAfter(previous_term) if previous_term >= term => {
                Err(WriterError::UnknownTerm {
                    term: previous_term,
                })
            }
            Self::OpenAfter(_) => Ok(Candidacy::Reopen(term)),
            // The announcement would make that term the writer term, and fence the real writer.
            Self::Resume(term) if term > promised_writer_term => {
                Err(WriterError::UnknownTerm { term })
            }
            Self::Resume(term) => Ok(Candidacy::Reopen(term)),
        }
    }
}

impl TimelineWriter {
    pub(super) fn permits_fast_path(&self) -> bool {
        self.delegation.map_or(
            self.candidacy == Candidacy::Open,
            Delegation::permits_fast_path,
        )
    }

    /// Fails if this opening must not stand again.
    pub(super) fn check_reelection(&self, known_term: Term) -> Result<(), WriterError> {
        if self.is_open && self.delegation.is_some() {
            let term = self.term.max(known_term);
            return Err(WriterError::Interrupted { term });
        }
        Ok(())
    }
}
