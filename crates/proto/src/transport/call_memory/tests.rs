use std::pin::pin;

use futures::FutureExt;
use tonic::Extensions;

use super::connection::Activity;
use super::*;

#[tokio::test]
async fn full_account_delays_only_connections_with_unsent_responses() {
    let (transport, owner) = (Transport::default(), MemoryOwner::Operator);
    let budget = transport.get_memory_budget();
    let mut memory = budget.create_reservation(Account::Responses(owner));
    memory.set_size(1 << 30);
    let [(slow_call, _slow_response), (fast_call, fast_response)] = [(); 2].map(|()| {
        let connection = Arc::new(ConnectionMemory::new(budget.clone(), Default::default()));
        let mut extensions = Extensions::new();
        extensions.insert(connection.clone());
        (
            extensions,
            connection.start_activity(Activity::UnsentResponse),
        )
    });
    let mut slow_admission = pin!(transport.admit_response(owner, &slow_call));
    let mut fast_admission = pin!(transport.admit_response(owner, &fast_call));
    assert_eq!(slow_admission.as_mut().now_or_never(), None);
    assert_eq!(fast_admission.as_mut().now_or_never(), None);
    drop(fast_response);
    assert_eq!(fast_admission.now_or_never(), Some(()));
    assert_eq!(slow_admission.as_mut().now_or_never(), None);
    drop(memory);
    let result = tokio::time::timeout(Duration::from_secs(60), slow_admission).await;
    result.expect("free memory admits a response of any connection");
}

#[tokio::test]
async fn connection_without_a_call_is_closed_only_if_its_descriptor_is_scarce() {
    let last_descriptor = crate::transport::accept::get_first_reserved_descriptor() - 1;
    let cases = [
        (3, false),
        (last_descriptor, true),
        (last_descriptor, false),
    ];
    let tokens = cases.map(|(descriptor, has_call)| {
        let closed = tokio_util::sync::CancellationToken::new();
        let mut connection = ConnectionMemory::new(MemoryBudget::new(100), closed.clone());
        connection.descriptor = descriptor.try_into().unwrap();
        let connection = Arc::new(connection);
        connection.start_first_call_timeout(Duration::from_millis(10));
        if has_call {
            connection.set_owner(Some(MemoryOwner::Operator));
        }
        closed
    });
    _ = tokio::time::timeout(Duration::from_secs(30), tokens[2].cancelled()).await;
    tokio::time::sleep(Duration::from_millis(50)).await;
    assert_eq!(
        tokens.map(|token| token.is_cancelled()),
        [false, false, true]
    );
}
