// Both ends of a command: a control center sends it, and a substation answers and acknowledges it.
// Usage: breaker SOURCE RECEIVER STREAM

#include <rankcast.h>
#include <stdio.h>
#include <stdlib.h>

static void check(RankcastStatus status) {
    if (status != RANKCAST_STATUS_OK) {
        fprintf(stderr, "%s\n", rankcast_error());
        exit(1);
    }
}

static void print_reply(void *out, const char *receiver, const void *data, size_t size) {
    fprintf(out, "%s says: %.*s\n", receiver, (int)size, (const char *)data);
}

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    RankcastNode source = {.address = argv[1]}, receiver = {.address = argv[2]};
    RankcastPublisher *center;
    RankcastSubscriber *substation;
    check(rankcast_publisher_open(&source, 1, "dispatch", 30000, &center));
    check(rankcast_subscriber_open(&receiver, 1, argv[3], "oldest", "breakers", &substation));

    uint64_t seq;
    check(rankcast_publish(center, "open 7", 6, NULL, 10000, &seq));

    RankcastEvent event;
    for (bool fresh = false; !fresh;) {
        check(rankcast_next(substation, 10000, &event));
        if (event.kind != RANKCAST_KIND_BATCH) continue;
        fresh = !event.stale && event.age_us <= 10000000;
        check(rankcast_set_taken(substation, event.seq, fresh));
    }
    printf("%s orders: %.*s\n", event.publisher, (int)event.size, (const char *)event.data);
    check(rankcast_reply(substation, event.seq, "opened", 6));
    check(rankcast_ack(substation));
    check(rankcast_flush(substation));

    check(rankcast_replies(center, seq, NULL, 10000, print_reply, stdout));
    check(rankcast_wait(center, seq, NULL, "breakers", 10000));
    rankcast_subscriber_close(substation);
    rankcast_publisher_close(center);
}
