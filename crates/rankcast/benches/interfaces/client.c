// Moves the file `payload` through a node a number of times, and prints the seconds that it took.
// Usage: client NODE COUNT [CONSUMER]

#include <rankcast.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { TIMEOUT_MS = 30000 };

static char payload[49152];

static void check(RankcastStatus status) {
    if (status != RANKCAST_STATUS_OK) {
        fprintf(stderr, "%s\n", rankcast_error());
        exit(1);
    }
}

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

static void publish(const RankcastNode *node, uint64_t count, size_t size) {
    RankcastPublisher *publisher;
    check(rankcast_publisher_open(node, 1, "bench", TIMEOUT_MS, &publisher));
    for (uint64_t sent = 0; sent < count; sent++) check(rankcast_send(publisher, payload, size, NULL, 0));
    for (uint64_t next = 1, seq; next <= count; next++) {
        check(rankcast_outcome(publisher, TIMEOUT_MS, &seq));
        if (seq != next) abort();
    }
    rankcast_publisher_close(publisher);
}

static void subscribe(const RankcastNode *node, uint64_t count, size_t size, const char *consumer) {
    RankcastSubscriber *subscriber;
    check(rankcast_subscriber_open(node, 1, "north", consumer ? "oldest" : "now", consumer, &subscriber));
    while (count > 0) {
        RankcastEvent event;
        check(rankcast_next(subscriber, TIMEOUT_MS, &event));
        if (event.kind != RANKCAST_KIND_BATCH) continue;
        if (event.size != size || memcmp(event.data, payload, size) != 0) abort();
        if (consumer) check(rankcast_ack(subscriber));
        count--;
    }
    if (consumer) check(rankcast_flush(subscriber));
    rankcast_subscriber_close(subscriber);
}

int main(int argc, char **argv) {
    FILE *file = fopen("payload", "rb");
    if (argc < 3 || !file) return 2;
    size_t size = fread(payload, 1, sizeof payload, file);
    RankcastNode node = {.address = argv[1]};
    uint64_t count = strtoull(argv[2], NULL, 10);

    double start = seconds();
    if (strncmp(node.address, "source", 6) == 0) {
        publish(&node, count, size);
    } else {
        subscribe(&node, count, size, argv[3]);
    }
    printf("%f\n", seconds() - start);
}
