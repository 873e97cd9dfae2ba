# `status` omits the certificate of one of two brokers

- **Found by** a model tester of the operator's tools. 0.4.0 has it too.
- **Symptom.** `status --check` succeeded in 13 of 20 calls before that certificate expired, and in all of them afterwards.
- **Cause.** A broker diagnoses only its own certificate, and the command used the first complete answer.
- **Fix.** With several brokers, `status` asks each for its certificate, and takes a handshake that fails by expiry as a finding. A broker that is down remains none, so that `--check` does not block a rolling restart.
- **Cost.** One more query per broker, and 3 s if one is silent.
- **Test.** `status_names_the_certificate_of_either_broker`.
