# X2: AWS-LC aborts at its first random number

**Found by** an independent test of the runtime, run by a model. A server with the default cryptography of rustls ended with signal 6 on every replica.

**Cause.** AWS-LC seeds its generator from the jitter of `rdtsc`, and its health test rejects a counter whose differences repeat. Each read cost exactly 4 µs.

**Fix.** From the third machine version a read costs up to 1,023 ns more, drawn from the generator of the match. That generator has a secret seed, so the jitter is real entropy.
The vDSO clocks stay regular. They have no access to the generator, and a jitter that is derived from the time would pass a health test without holding any entropy.

**Test.** `counter_jitter`, which applies the same health test. **Cost.** A read of the counter takes 4.5 µs of virtual time on average, not 4.
