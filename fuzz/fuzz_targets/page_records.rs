//! A record between arbitrary bytes is found, wherever the chunks end.
#![no_main]

use walbroker_page_core::{PAGE_SIZE, Record, RecordDecoder};

/// Returns each record, encoded again, and its end offset.
fn decode_log(log: &[u8], chunk_bytes: usize) -> Vec<(Vec<u8>, usize)> {
    let (mut decoder, mut records) = (RecordDecoder::default(), Vec::new());
    for (index, chunk) in log.chunks(chunk_bytes).enumerate() {
        decoder.decode_chunk(chunk, |record, end| {
            records.push((encode_record(record), index * chunk_bytes + end));
        });
    }
    records
}

fn encode_record(record: Record<'_>) -> Vec<u8> {
    let mut frame = Vec::new();
    record.encode_into(&mut frame).unwrap();
    frame
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let data = &input.1[..input.1.len().min(PAGE_SIZE)];
    let frame = encode_record(Record::Filler { data });
    let log = [data, &frame, data].concat();
    let records = decode_log(&log, log.len());
    assert_eq!(decode_log(&log, usize::from(input.0) + 1), records);
    assert!(records.contains(&(frame, log.len() - data.len())));
});
