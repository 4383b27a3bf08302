//! Both ends, each on a thread of its own.

use std::{
    future::poll_fn,
    io::Read,
    os::unix::net::UnixStream,
    task::{Context, Waker},
    thread,
};

use rankcast_ring::{Offer, Receiver, Sender};

fn between(client: impl AsyncFnOnce(Sender, Receiver), server: impl AsyncFnOnce(Sender, Receiver) + Send) {
    let runtime = || tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap();
    let (near, far) = UnixStream::pair().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            runtime().block_on(async {
                let offer = Offer::read(far).await.unwrap();
                assert_eq!(offer.greeting, "hello");
                let (sender, receiver) = offer.accept().unwrap();
                server(sender, receiver).await;
            });
        });
        runtime().block_on(async {
            let (sender, receiver) = rankcast_ring::connect(near, "hello").await.unwrap();
            client(sender, receiver).await;
        });
    });
}

async fn send(sender: &mut Sender, message: &[u8]) -> std::io::Result<()> {
    poll_fn(|context| sender.poll_send(context, message.len(), |bytes| bytes.copy_from_slice(message)))
        .await?;
    sender.flush();
    Ok(())
}

async fn next(receiver: &mut Receiver) -> Option<bytes::Bytes> {
    poll_fn(|context| receiver.poll_recv(context)).await.unwrap()
}

async fn echo(mut sender: Sender, mut receiver: Receiver) {
    while let Some(message) = next(&mut receiver).await {
        send(&mut sender, &message).await.unwrap();
    }
}

#[test]
fn no_wake_is_lost_when_both_sides_sleep_after_each_message() {
    let in_turn = async |mut sender: Sender, mut receiver: Receiver| {
        for count in 0..5000_u32 {
            send(&mut sender, &count.to_le_bytes()).await.unwrap();
            assert_eq!(next(&mut receiver).await.unwrap()[..], count.to_le_bytes());
        }
    };
    between(in_turn, echo);
}

#[test]
fn full_rings_push_back_and_what_was_sent_outlasts_its_sender() {
    let messages = || (0..1000_usize).map(|count| vec![count as u8; count * 7919 % 400_000]);
    let at_once = async |mut sender: Sender, mut receiver: Receiver| {
        let sending = async move {
            for message in messages() {
                send(&mut sender, &message).await.unwrap();
            }
        };
        let receiving = async {
            for message in messages() {
                assert!(next(&mut receiver).await.unwrap() == message);
            }
            assert_eq!(next(&mut receiver).await, None);
        };
        tokio::join!(sending, receiving);
    };
    between(at_once, echo);
}

#[test]
fn a_sender_that_waits_for_room_learns_that_its_receiver_is_gone() {
    let fill = async |mut sender: Sender, _| {
        while send(&mut sender, &[0; 50_000]).await.is_ok() {}
        poll_fn(|context| sender.poll_closed(context)).await;
    };
    between(fill, async |_, mut receiver| assert!(next(&mut receiver).await.is_some()));
}

#[tokio::test]
async fn a_message_that_can_wait_wakes_only_a_receiver_that_is_not_patient() {
    let (near, far) = UnixStream::pair().unwrap();
    let bell = far.try_clone().unwrap();
    let server = async { Offer::read(far).await.unwrap().accept().unwrap() };
    let (client, (_, mut receiver)) = tokio::join!(rankcast_ring::connect(near, "hello"), server);
    let (mut sender, _) = client.unwrap();
    bell.set_nonblocking(true).unwrap();
    for is_patient in [true, false] {
        receiver.patience().set(is_patient);
        assert!(receiver.poll_recv(&mut Context::from_waker(Waker::noop())).is_pending());
        assert!(sender.try_send(1, |bytes| bytes[0] = 7).unwrap());
        sender.flush_unless_patient();
        assert_eq!((&bell).read(&mut [0]).is_ok(), !is_patient);
        assert_eq!(receiver.try_recv().unwrap().unwrap()[..], [7]);
    }
}
