// A server of 30 Hz with 90 ticks. Its worker spins for each job, with a backoff of up to 1,024 pause instructions.
#include "check.h"
#include <x86intrin.h>

static volatile int has_job;

static void *run_jobs(void *) {
    for (;;) {
        for (int pause_count = 1; !has_job; pause_count *= pause_count < 1024 ? 2 : 1)
            for (int index = 0; index < pause_count; index++) _mm_pause();
        has_job = 0;
    }
    return NULL;
}

int main(void) {
    start_thread(run_jobs, NULL);
    for (int tick = 0; tick < 90; tick++) {
        has_job = 1;
        usleep(33000);
    }
}
