/* Sends numbered inputs to a match whose program echoes them, one every 10 ms, and checks that each
 * comes back once and in order. It prints each epoch that it sees, so a failover is visible.
 *
 * Usage: UNDERSTUDY_TOKEN=... echo_client INPUT_COUNT
 */
#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

#include "understudy.h"

static const struct timespec FRAME_DURATION = {.tv_nsec = 10 * 1000 * 1000};

static int report_error(const char *operation) {
    fprintf(stderr, "%s: %s\n", operation, understudy_get_error_message());
    return EXIT_FAILURE;
}

static int run_game_loop(UnderstudyClient *client, uint64_t input_count) {
    uint64_t sent_count = 0, echo_count = 0, epoch = 0;
    for (;; nanosleep(&FRAME_DURATION, NULL)) {
        if (understudy_poll_socket(client) != UNDERSTUDY_RESULT_OK) {
            return report_error("understudy_poll_socket");
        }

        UnderstudyEvent event;
        while ((event = understudy_poll_event(client)).event_type != UNDERSTUDY_EVENT_TYPE_NONE) {
            if (event.event_type == UNDERSTUDY_EVENT_TYPE_UPDATE) {
                if (event.length != sizeof echo_count || memcmp(event.data, &echo_count, event.length)) {
                    fprintf(stderr, "update %" PRIu64 " is not the echo of its input\n", echo_count);
                    return EXIT_FAILURE;
                }
                echo_count++;
            } else if (event.event_type == UNDERSTUDY_EVENT_TYPE_DISCONNECTED) {
                printf("%" PRIu64 " echoes; %.*s\n", echo_count, (int)event.length, event.data);
                return event.reason == UNDERSTUDY_REASON_LEFT ? EXIT_SUCCESS : EXIT_FAILURE;
            }
        }

        UnderstudyStatus status = understudy_get_status(client);
        if (status.epoch != epoch && echo_count > 0) {
            epoch = status.epoch;
            printf("epoch %" PRIu64 "\n", epoch);
            fflush(stdout);
        }

        if (sent_count < input_count) {
            uint64_t input = sent_count;
            UnderstudyResult result =
                understudy_send_input(client, (const uint8_t *)&input, sizeof input, &sent_count);
            /* With a full buffer, the next frame sends the same input. */
            if (result != UNDERSTUDY_RESULT_OK && result != UNDERSTUDY_RESULT_BUFFER_FULL) {
                return report_error("understudy_send_input");
            }
        } else if (echo_count == input_count) {
            understudy_close_client(client);
        }
    }
}

int main(int argument_count, char **arguments) {
    const char *token = getenv("UNDERSTUDY_TOKEN");
    if (argument_count != 2 || token == NULL) {
        fprintf(stderr, "usage: UNDERSTUDY_TOKEN=... echo_client INPUT_COUNT\n");
        return EXIT_FAILURE;
    }
    UnderstudyClient *client;
    if (understudy_create_client(token, NULL, &client) != UNDERSTUDY_RESULT_OK) {
        return report_error("understudy_create_client");
    }
    int exit_code = run_game_loop(client, strtoull(arguments[1], NULL, 10));
    understudy_destroy_client(client);
    return exit_code;
}
