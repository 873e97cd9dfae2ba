//! A log or broker message is refused, or decodes to a value that survives a round trip.
#![no_main]

use std::fmt::Debug;

use prost::Message;
use walbroker_broker_core::{BrokerMessage, ClientMessage, Participant};
use walbroker_core::protocol::{Hello, Request, Response};
use walbroker_proto::log::{
    BatchItem, Convert, FrameEncoding, FrameItem, decode_frames, encode_frames, encode_frames_as,
};
use walbroker_proto::v1;

fn check_log_batch<T>(data: &[u8]) -> Option<()>
where
    T: BatchItem<Batch: Message + Default> + Clone + Debug + PartialEq,
{
    let items = T::decode_batch(Message::decode(data).ok()?).ok()?;
    let batch = T::encode_batch(items.iter().cloned());
    assert!(batch.encoded_len() <= items.iter().map(T::get_size_bound).sum());
    assert_eq!(T::decode_batch(batch), Ok(items));
    Some(())
}

fn check_frames<T: FrameItem + Clone + Debug + PartialEq>(data: &[u8]) {
    let (mut items, mut decoded) = (Vec::<T>::new(), Vec::new());
    _ = decode_frames(&mut data.to_vec(), &mut items);
    decode_frames(&mut encode_frames(items.clone()), &mut decoded).unwrap();
    assert_eq!(items, decoded);
    decoded.clear();
    let mut frames = encode_frames_as(items.clone(), FrameEncoding::Compressed);
    decode_frames(&mut frames, &mut decoded).unwrap();
    assert_eq!(items, decoded);
}

fn check_broker_message<Wire, T>(data: &[u8]) -> Option<()>
where
    Wire: Message + Default + From<T>,
    T: TryFrom<Wire> + Clone + Debug + PartialEq,
{
    let message = T::try_from(Wire::decode(data).ok()?).ok()?;
    assert_eq!(T::try_from(message.clone().into()).ok(), Some(message));
    Some(())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    if let Ok(batch) = v1::LogRequestBatch::decode(data) {
        Hello::from_wire(batch.hello).ok();
    }
    check_frames::<Hello>(data);
    check_frames::<Request>(data);
    check_frames::<Response>(data);
    check_log_batch::<Request>(data);
    check_log_batch::<Response>(data);
    check_broker_message::<v1::BrokerSessionRequest, Participant>(data);
    check_broker_message::<v1::BrokerSessionRequest, ClientMessage>(data);
    check_broker_message::<v1::BrokerSessionResponse, BrokerMessage>(data);
});
