// Failures, and resuming. It runs after the example, in the same deployment's folder.

#include <assert.h>
#include <rankcast.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>

#define ENDS(call, status) assert((call) == RANKCAST_STATUS_##status)

static RankcastEvent next(RankcastSubscriber *subscriber, RankcastKind kind) {
    RankcastEvent event;
    do ENDS(rankcast_next(subscriber, 30000, &event), OK);
    while (event.kind != kind);
    return event;
}

// A node that reads no more makes each write to it fail, which must raise no SIGPIPE.
static void outlive_a_broken_connection(void) {
    struct sockaddr_un address = {AF_UNIX, "deaf.sock"};
    RankcastNode deaf = {.address = address.sun_path};
    RankcastSubscriber *subscriber;
    RankcastEvent event;
    int listener = socket(AF_UNIX, SOCK_STREAM, 0);
    assert(!bind(listener, (struct sockaddr *)&address, sizeof address) && !listen(listener, 64));
    ENDS(rankcast_subscriber_open(&deaf, 1, "north", "oldest", NULL, &subscriber), OK);
    RankcastStatus first = rankcast_next(subscriber, 500, &event);
    assert(!shutdown(accept(listener, NULL, NULL), SHUT_RD));
    if (first == RANKCAST_STATUS_TIMEOUT) next(subscriber, RANKCAST_KIND_SILENT);
    rankcast_subscriber_close(subscriber);
}

// Outcomes come in the order of their batches, and closing loses none that is queued.
static void send_many(RankcastNode *sources, RankcastNode *receiver, uint64_t first) {
    RankcastPublisher *busy;
    RankcastSubscriber *reader;
    uint64_t seq, count = 100;
    ENDS(rankcast_publisher_open(sources, 2, NULL, 30000, &busy), OK);
    ENDS(rankcast_outcome(busy, 0, &seq), REFUSED);
    ENDS(rankcast_send(busy, "", 0, NULL, 0), NOT_SENT);
    for (uint64_t n = 0; n < count; n++) {
        ENDS(rankcast_send(busy, &n, sizeof n, NULL, 0), OK);
        if (n != count / 2) continue;
        for (uint64_t taken = 0; taken <= n; taken++) {
            ENDS(rankcast_outcome(busy, 30000, &seq), OK);
            assert(seq == first + taken);
        }
    }
    rankcast_publisher_close(busy);
    ENDS(rankcast_subscriber_open(receiver, 1, "north", "oldest", NULL, &reader), OK);
    while (next(reader, RANKCAST_KIND_BATCH).seq < first - 1) {}
    for (uint64_t n = 0; n < count; n++) assert(!memcmp(next(reader, RANKCAST_KIND_BATCH).data, &n, sizeof n));
    rankcast_subscriber_close(reader);
}

static RankcastPublisher *publisher;
static RankcastSubscriber *named;

// By now the thread's own values have gone.
static void finish_at_exit(void) {
    ENDS(rankcast_publish(publisher, "last", 4, NULL, 0, NULL), OK);
    ENDS(rankcast_ack(named), OK);
    ENDS(rankcast_flush(named), OK);
    rankcast_subscriber_close(named);
    rankcast_publisher_close(publisher);
}

int main(void) {
    static char large[49153] = {1, 0, 2};
    RankcastNode sources[] = {{.address = "standby-1"}, {.address = "source-1"}};
    RankcastNode receiver = {.address = "receiver-1"}, remote = {.address = "tls://127.0.0.1:1"};
    RankcastSubscriber *plain;
    uint64_t seq;

    ENDS(rankcast_publisher_open(&remote, 1, NULL, 0, &publisher), REFUSED);
    assert(!strcmp(rankcast_error(), "`ca` is NULL"));
    ENDS(rankcast_publisher_open(sources, 2, "\xff", 0, &publisher), REFUSED);
    ENDS(rankcast_publisher_open(sources, 2, NULL, 30000, &publisher), OK);
    ENDS(rankcast_publish(NULL, large, 1, NULL, 0, NULL), REFUSED);
    ENDS(rankcast_publish(publisher, NULL, 1, NULL, 0, NULL), REFUSED);
    ENDS(rankcast_publish(publisher, large, sizeof large, NULL, 0, NULL), NOT_SENT);
    ENDS(rankcast_publish(publisher, large, sizeof large - 1, "receiver-1", 0, &seq), OK);
    ENDS(rankcast_publish(publisher, "late", 4, NULL, 1, NULL), OK);
    ENDS(rankcast_wait(publisher, seq, "receiver-1", "breakers", 300), TIMEOUT);
    assert(strstr(rankcast_error(), "receiver-1"));

    ENDS(rankcast_subscriber_open(&receiver, 1, "north", "soon", NULL, &plain), REFUSED);
    RankcastEvent refused;
    ENDS(rankcast_subscriber_open(&receiver, 1, "north", "now", "newcomer", &plain), OK);
    ENDS(rankcast_next(plain, 30000, &refused), REFUSED);
    assert(strstr(rankcast_error(), "--from now --count 0"));
    rankcast_subscriber_close(plain);
    ENDS(rankcast_subscriber_open(&receiver, 1, "North", "oldest", "breakers", &named), OK);
    RankcastEvent event = next(named, RANKCAST_KIND_BATCH);
    assert(event.seq == seq && !event.stale && event.size == sizeof large - 1 && !memcmp(event.data, large, event.size));
    ENDS(rankcast_subscriber_open(&receiver, 1, "north", event.position, NULL, &plain), OK);
    event = next(plain, RANKCAST_KIND_BATCH);
    assert(event.seq == seq + 1 && event.stale);
    ENDS(rankcast_ack(plain), REFUSED);
    while (rankcast_next(plain, 100, &event) != RANKCAST_STATUS_TIMEOUT) assert(event.kind != RANKCAST_KIND_BATCH);

    rankcast_subscriber_close(plain);
    send_many(sources, &receiver, seq + 2);
    rankcast_publisher_close(NULL);
    outlive_a_broken_connection();
    atexit(finish_at_exit);
}
