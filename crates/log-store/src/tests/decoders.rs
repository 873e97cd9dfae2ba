//! Property tests of the decoders behind the checksums.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use rand::SeedableRng;
use rand::rngs::StdRng;
use walbroker_core::FormatLevel;

use super::fixture::Fixture;
use super::model::Model;
use crate::frame::{decode_operations, encode_prefix, get_appended_data};
use crate::manifest::{Envelope, MANIFEST_NAME, Manifest, read_envelope};

fn mutate_bytes(data: &[u8], mutations: &[(Index, u8)]) -> Bytes {
    let mut data = data.to_vec();
    for (index, value) in mutations {
        *index.get_mut(&mut data) = *value;
    }
    data.into()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn frame_round_trips_and_malformed_frames_do_not_panic(seed: u64, mutations: [(Index, u8); 2], end: Index) {
        let operations = Model::default().generate_batch(&mut StdRng::seed_from_u64(seed));
        let (_, prefix) = encode_prefix(seed, &Vec::from_iter(&operations));
        let data: Vec<u8> = operations.iter().flat_map(get_appended_data).copied().collect();
        let frame = Bytes::from([&prefix[..], &data].concat());
        prop_assert_eq!(decode_operations(&frame), Some(operations));
        prop_assert_eq!(decode_operations(&frame.slice(..end.index(frame.len()))), None);
        decode_operations(&[&mutate_bytes(&prefix, &mutations)[..], &data].concat().into());
    }

    #[test]
    fn manifest_round_trips_and_malformed_manifests_do_not_panic(seed: u64, mutations: [(Index, u8); 2], end: Index) {
        for level in [FormatLevel::POSITIONAL, FormatLevel::LATEST] {
            let mut fixture = Fixture::new(seed);
            fixture.format_level = level;
            fixture.restart_store().unwrap();
            fixture.run_steps(5).unwrap();
            let state = fixture.open_store().unwrap().state;
            let directory = &fixture.get_store().create_reader().shared.directory;
            let envelope = read_envelope(&fixture.file_system, MANIFEST_NAME.as_ref()).unwrap().unwrap();
            let load_manifest = |body| Manifest::load(directory, &Envelope { body, ..envelope });
            let manifest = load_manifest(envelope.body.clone()).unwrap();
            prop_assert_eq!(manifest.index.build_stored_state(manifest.metadata), state);
            _ = load_manifest(envelope.body.slice(..end.index(envelope.body.len())));
            _ = load_manifest(mutate_bytes(&envelope.body, &mutations));
        }
    }
}
