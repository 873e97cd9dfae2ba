//! Property tests of the decoders behind the checksums.

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::fixture::Fixture;
use super::model::Model;
use crate::frame::{decode_operations, encode_prefix, get_appended_data};
use crate::manifest::{MANIFEST_NAME, decode_manifest, read_envelope};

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
        let mut fixture = Fixture::with_steps(seed, 5);
        let state = fixture.open_store().unwrap().state;
        let (_, body) = read_envelope(&fixture.file_system, MANIFEST_NAME.as_ref()).unwrap().unwrap();
        prop_assert_eq!(decode_manifest(&body).unwrap().1.to_stored_state(), state);
        decode_manifest(&body[..end.index(body.len())]);
        decode_manifest(&mutate_bytes(&body, &mutations));
    }
}
