# A timeout fires up to 25 ms early

- **Found by** a model that did not write the code, testing the API.
- **Symptom.** With `Request-Timeout: 25ms`, a quarter to half of the deposits got 504 within 12.5 ms.
- **Cause.** Each sweep expired the calls whose deadline came before the next sweep plus a tick.
- **Fix.** The lead is a tenth of the timeout, from one tick of 5 ms to 25 ms, and a short call advances the sweep. Timeouts from 250 ms cause no more sweeps than before.
- **Test.** `TestTimeoutFiresShortlyBeforeTheDeadline`.
