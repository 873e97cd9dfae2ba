//! Sealing: ending a timeline permanently, at one agreed LSN.
//!
//! A seal is a tail recovery in a *sealed term*, and no sealed term may append. Terms never
//! decrease, so once a quorum has promised one, no writer wins or commits again. The first sealed
//! term whose adopted log commits fixes the end: that log contains every acknowledged byte, and
//! every later term adopts it and adds nothing.
//!
//! The seal has no state besides the term. Whatever preserves promises therefore preserves it:
//! restarts, reconciliation after the loss of a disk, and replica moves.

use crate::Term;
use crate::protocol::Refusal;

/// Terms below this may rise by [`LARGE_TERM_STEP`].
const LARGE_STEP_TERM_LIMIT: Term = Term(1 << 61);
const LARGE_TERM_STEP: u64 = 1 << 32;
/// At this step, a faulty client needs 2^51 requests to exhaust the terms of its timeline.
const SMALL_TERM_STEP: u64 = 1 << 10;

impl Term {
    /// The lowest sealed term.
    pub const FIRST_SEALED: Self = Self(1 << 62);

    /// Returns whether only tail recovery may use this term.
    pub fn is_sealed(self) -> bool {
        self >= Self::FIRST_SEALED
    }
}

/// Checks the term of a request when some member has promised `promised_term`. `is_recovery` is
/// true for the election of a tail recovery and for an empty append.
///
/// A writer that does not know of seals stands again above the promised term. `Malformed` is a
/// refusal after which it stops.
pub fn check_term(promised_term: Term, term: Term, is_recovery: bool) -> Result<(), Refusal> {
    let base_term = match (term.is_sealed(), is_recovery) {
        (false, _) => promised_term,
        (true, true) => promised_term.max(Term::FIRST_SEALED),
        (true, false) => {
            return Err(Refusal::Malformed(format!(
                "term {term} belongs to a sealed timeline, which accepts no writer"
            )));
        }
    };
    let max_step = if base_term < LARGE_STEP_TERM_LIMIT {
        LARGE_TERM_STEP
    } else {
        SMALL_TERM_STEP
    };
    // A correct writer gets here after a faulty one has raised only another member's promise. Its
    // retry succeeds once this replica knows that promise.
    if term.0.saturating_sub(base_term.0) > max_step {
        return Err(Refusal::Unavailable(format!(
            "term {term} is more than {max_step} above the promised term {promised_term}"
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tail_recovery_enters_the_sealed_terms() {
        let sealed = Term::FIRST_SEALED;
        for (promised_term, term, is_recovery, expected) in [
            (Term(1), Term(2), false, true),
            (Term(1), Term(1 << 40), true, false),
            (Term(1 << 61), Term((1 << 61) + 2000), false, false),
            (Term(1), sealed, true, true),
            (Term(1), sealed, false, false),
            (Term(1), Term(u64::MAX), true, false),
            (Term(sealed.0 - 1), sealed, false, false),
            (sealed, sealed.next(), false, false),
            (sealed, sealed.next(), true, true),
        ] {
            let result = check_term(promised_term, term, is_recovery);
            assert_eq!(result.is_ok(), expected, "{promised_term} {term}");
        }
    }
}
