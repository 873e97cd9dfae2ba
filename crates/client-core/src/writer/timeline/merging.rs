//! Joins small appends into one request.

use bytes::Bytes;
use walbroker_core::Lsn;

/// From this size, copying a chunk costs more than a request of its own.
pub(super) const MAX_MERGED_BYTES: usize = 16 << 10;

/// Joins runs of small, contiguous `chunks`. A request costs the same at any small size, so a writer
/// that sent each record would add the most load when it is furthest behind.
pub(super) fn merge_chunks<'a>(
    chunks: impl Iterator<Item = &'a (Lsn, Bytes)>,
) -> impl Iterator<Item = (Lsn, Bytes)> {
    let mut chunks = chunks.peekable();
    std::iter::from_fn(move || {
        let (lsn, first) = chunks.next()?;
        let mut joined = Vec::new();
        while let Some((_, data)) = chunks
            .next_if(|(_, data)| joined.len().max(first.len()) + data.len() <= MAX_MERGED_BYTES)
        {
            if joined.is_empty() {
                joined.reserve(2 * (first.len() + data.len()));
                joined.extend_from_slice(first);
            }
            joined.extend_from_slice(data);
        }
        Some(match joined.is_empty() {
            true => (*lsn, first.clone()),
            false => (*lsn, joined.into()),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_small_neighbours_are_merged() {
        let large = Bytes::from(vec![7; MAX_MERGED_BYTES]);
        let last_lsn = Lsn(15 + MAX_MERGED_BYTES as u64);
        let chunks = [
            (Lsn(10), "abc".into()),
            (Lsn(13), "de".into()),
            (Lsn(15), large),
            (last_lsn, "f".into()),
        ];
        let merged: Vec<_> = merge_chunks(chunks.iter()).collect();
        assert_eq!(merged[0], (Lsn(10), "abcde".into()));
        assert_eq!(merged[1..], chunks[2..]);
    }
}
