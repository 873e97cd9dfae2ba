// A client of `gateway.proto` that repeats its calls across several gateways. LSNs and terms are bigints.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";

const PROTO_URL = new URL("../../crates/proto/proto/walbroker/v1/gateway.proto", import.meta.url);
const DEFINITIONS = loadSync(fileURLToPath(PROTO_URL), { longs: String, defaults: true });
const METHODS = /** @type {grpc.ServiceDefinition} */ (DEFINITIONS["walbroker.v1.Gateway"]);

const CHANNEL_OPTIONS = {
  "grpc.ssl_target_name_override": "gateway.walbroker.internal",
  "grpc.enable_http_proxy": 0,
  // Otherwise a new channel would share the connection of the one that it replaces.
  "grpc.use_local_subchannel_pool": 1,
  // Pings end the calls of a frozen gateway.
  "grpc.keepalive_time_ms": 1000,
  "grpc.initial_reconnect_backoff_ms": 100,
  "grpc.max_reconnect_backoff_ms": 1000,
};
const CONNECT_TIMEOUT_MS = 2000;
const MIN_PING_TIMEOUT_MS = 2000;
const MAX_PING_TIMEOUT_MS = 32_000;
/** A ping timeout repeats the previous one if its ping was sent within this time after that. */
const SILENCE_INTERVAL_MS = 10_000;
const MIN_RETRY_DELAY_MS = 10;
const MAX_RETRY_DELAY_MS = 500;
/** gRPC throws for a very distant deadline. */
const MAX_ATTEMPT_TIMEOUT_MS = 86_400_000;
const MAX_REQUEST_BYTES = 1 << 20;

/** The codes that gRPC itself reports for a failed connection. */
const CONNECTION_CODES = [
  grpc.status.CANCELLED,
  grpc.status.DEADLINE_EXCEEDED,
  grpc.status.INTERNAL,
  grpc.status.UNAVAILABLE,
  grpc.status.UNKNOWN,
];

/** @typedef {{ failureCount: number, deadline: number, lastAnswer?: unknown }} Attempts */

export class Client {
  #gateways;
  #tlsDirectory;
  #timeoutMs;
  #index = 0;
  #pingTimeoutMs = MIN_PING_TIMEOUT_MS;
  #silenceTime = 0;
  #channel;
  #isClosed = false;

  /**
   * @param {string[]} gateways Addresses such as "host:7500". The first one that works gets every call.
   * @param {{ tlsDirectory?: string, timeoutMs?: number }} options A call is repeated for `timeoutMs`.
   */
  constructor(gateways, { tlsDirectory, timeoutMs = 30_000 } = {}) {
    this.#gateways = gateways;
    this.#tlsDirectory = tlsDirectory;
    this.#timeoutMs = timeoutMs;
    this.#channel = this.#openChannel();
  }

  close() {
    this.#isClosed = true;
    this.#channel.close();
  }

  /**
   * Becomes the timeline's writer, which fences every earlier one. Call it once.
   * @param {string} timeline
   */
  async openWriter(timeline) {
    // Each attempt names the term that it replaces, so a delayed one cannot fence this writer.
    let previousTerm = "0";
    for (;;) {
      try {
        const { term, endLsn } = await this.callUnary("OpenTimeline", { timeline, previousTerm });
        return new Writer(this, timeline, BigInt(term), BigInt(endLsn));
      } catch (error) {
        const term = /** @type {grpc.ServiceError} */ (error).metadata?.get("walbroker-term")[0]?.toString();
        if (term === undefined || term === previousTerm) {
          throw error;
        }
        previousTerm = term;
      }
    }
  }

  /**
   * Yields the log from `startLsn` on as it commits, until the timeline is sealed.
   * @param {string} timeline
   * @param {bigint} startLsn
   * @returns {AsyncGenerator<Buffer>}
   */
  async *subscribe(timeline, startLsn) {
    const { path, requestSerialize, responseDeserialize } = METHODS.Subscribe;
    const attempts = { failureCount: 0, deadline: 0 };
    let lsn = startLsn;
    /** @type {string | undefined} */
    let repairEpoch;
    for (;;) {
      const channel = this.#channel;
      /** @type {grpc.ClientReadableStream<{ data: Buffer, repairEpoch?: string }> | undefined} */
      let call;
      try {
        await connectChannel(channel);
        const request = { timeline, startLsn: `${lsn}`, repairEpoch };
        call = channel.makeServerStreamRequest(path, requestSerialize, responseDeserialize, request);
        for await (const { data, repairEpoch: responseEpoch } of call) {
          attempts.deadline = 0;
          repairEpoch = responseEpoch;
          lsn += BigInt(data.length);
          if (data.length > 0) {
            attempts.failureCount = 0;
            yield data;
          }
        }
        return;
      } catch (error) {
        if (attempts.deadline === 0 || isAnswer(error)) {
          attempts.deadline = Date.now() + this.#timeoutMs;
        }
        await this.#prepareRetry(error, channel, attempts);
      } finally {
        call?.on("error", () => {}).cancel();
      }
    }
  }

  /**
   * Sends any unary call of `gateway.proto`. 64-bit fields are decimal strings.
   * @param {string} method
   * @param {object} request
   * @returns {Promise<Record<string, string>>}
   */
  async callUnary(method, request) {
    const { path, requestSerialize, responseDeserialize } = METHODS[method];
    const attempts = { failureCount: 0, deadline: Date.now() + this.#timeoutMs };
    for (;;) {
      const channel = this.#channel;
      try {
        await connectChannel(channel);
        return await new Promise((resolve, reject) => {
          const options = { deadline: Math.min(attempts.deadline, Date.now() + MAX_ATTEMPT_TIMEOUT_MS) };
          channel.makeUnaryRequest(path, requestSerialize, responseDeserialize, request, options, (error, response) =>
            error ? reject(error) : resolve(response),
          );
        });
      } catch (error) {
        await this.#prepareRetry(error, channel, attempts);
      }
    }
  }

  /** A new channel resolves the name, reads the certificate and asks a load balancer again. */
  #openChannel() {
    const credentials = this.#tlsDirectory ? readCredentials(this.#tlsDirectory) : grpc.credentials.createInsecure();
    const options = { ...CHANNEL_OPTIONS, "grpc.keepalive_timeout_ms": this.#pingTimeoutMs };
    return new grpc.Client(this.#gateways[this.#index], credentials, options);
  }

  /**
   * gRPC counts only a ping's answer, which waits behind the messages on a slow link. One silent channel suggests a
   * frozen gateway, and two in a row suggest such a link.
   * @param {boolean} isSilent
   */
  #updatePingTimeout(isSilent) {
    if (Date.now() > this.#silenceTime + SILENCE_INTERVAL_MS + this.#pingTimeoutMs) {
      this.#pingTimeoutMs = MIN_PING_TIMEOUT_MS;
    } else if (isSilent) {
      this.#pingTimeoutMs = Math.min(4 * this.#pingTimeoutMs, MAX_PING_TIMEOUT_MS);
    }
    if (isSilent) {
      this.#silenceTime = Date.now();
    }
  }

  /**
   * Throws the error unless another attempt can succeed before the deadline.
   * @param {unknown} cause
   * @param {grpc.Client} channel The one that has failed.
   * @param {Attempts} attempts
   */
  async #prepareRetry(cause, channel, attempts) {
    if (isAnswer(cause)) {
      attempts.lastAnswer = cause;
    }
    // The deadline has cut the last attempt short, so an earlier one names the cause.
    const error = getCode(cause) === grpc.status.DEADLINE_EXCEEDED ? (attempts.lastAnswer ?? cause) : cause;
    if (this.#isClosed) {
      throw error;
    }
    // Another call has replaced the channel, which then refuses to connect.
    const isReplaced = this.#channel !== channel && getCode(error) === undefined;
    // Calls that fail together move together, because each move costs a writer an election.
    if (CONNECTION_CODES.includes(getCode(error)) && this.#channel === channel) {
      this.#index = (this.#index + 1) % this.#gateways.length;
      this.#updatePingTimeout(/** @type {grpc.ServiceError} */ (cause).details === "Connection dropped");
      this.#channel = this.#openChannel();
      // Its calls in progress continue.
      channel.close();
    }
    const delayMs = Math.min(MIN_RETRY_DELAY_MS * 2 ** attempts.failureCount++, MAX_RETRY_DELAY_MS);
    if (!(isTransient(error) || isReplaced) || Date.now() + delayMs >= attempts.deadline) {
      throw error;
    }
    await setTimeout(delayMs * (0.5 + Math.random() / 2));
  }
}

class Writer {
  #client;
  /** Equal records at one LSN would count as repetitions of one append, so appends take turns. */
  #lastAppend = Promise.resolve();
  /**
   * The log may have `data` at `endLsn`, or may still receive it.
   * @type {{ data: Buffer, error: unknown } | undefined}
   */
  #failure;

  /**
   * @param {Client} client
   * @param {string} timeline
   * @param {bigint} term
   * @param {bigint} endLsn
   */
  constructor(client, timeline, term, endLsn) {
    this.#client = client;
    this.timeline = timeline;
    this.term = term;
    this.endLsn = endLsn;
  }

  /**
   * Commits `data` after the earlier appends. A failure also rejects the appends that are queued behind it.
   * After a timeout, repeat them all in their order, which duplicates nothing. Other bytes fail until then.
   * @param {Uint8Array} data
   */
  append(data) {
    const [copy, knownFailure] = [Buffer.from(data), this.#failure];
    const append = this.#lastAppend.then(async () => {
      const failure = this.#failure;
      if (failure && failure !== knownFailure) {
        throw failure.error;
      }
      if (failure && !copy.equals(failure.data)) {
        const message = `the append of ${failure.data.length} bytes at LSN ${this.endLsn} must be repeated first`;
        throw isTransient(failure.error) ? new Error(message, { cause: failure.error }) : failure.error;
      }
      try {
        await this.#appendAtEnd(copy);
        this.#failure = undefined;
      } catch (error) {
        this.#failure = { data: copy, error };
        throw error;
      }
    });
    this.#lastAppend = append.catch(() => {});
    return append;
  }

  /** @param {Uint8Array} data */
  async #appendAtEnd(data) {
    const { timeline, term, endLsn } = this;
    for (let offset = 0; offset < data.length; offset += MAX_REQUEST_BYTES) {
      const [lsn, part] = [endLsn + BigInt(offset), data.subarray(offset, offset + MAX_REQUEST_BYTES)];
      await this.#client.callUnary("Append", { timeline, term: `${term}`, lsn: `${lsn}`, data: part });
    }
    this.endLsn = endLsn + BigInt(data.length);
  }
}

/**
 * A frozen gateway accepts connections and completes no handshake, for which gRPC has no timeout.
 * @param {grpc.Client} client
 * @returns {Promise<void>}
 */
function connectChannel(client) {
  const channel = client.getChannel();
  const deadline = Date.now() + CONNECT_TIMEOUT_MS;
  return new Promise((resolve, reject) => {
    const checkState = (/** @type {Error | undefined} */ error) => {
      const state = channel.getConnectivityState(true);
      if (error) {
        reject(Object.assign(error, { code: grpc.status.UNAVAILABLE }));
      } else if (state === grpc.connectivityState.IDLE || state === grpc.connectivityState.CONNECTING) {
        channel.watchConnectivityState(state, deadline, checkState);
      } else {
        resolve();
      }
    };
    checkState(undefined);
  });
}

/** @param {unknown} error */
function getCode(error) {
  return /** @type {grpc.ServiceError} */ (error).code;
}

/** @param {unknown} error */
function isTransient(error) {
  return CONNECTION_CODES.includes(getCode(error)) || getCode(error) === grpc.status.RESOURCE_EXHAUSTED;
}

/**
 * Returns whether a gateway has sent the failure, so that the connection works.
 * @param {unknown} error
 */
function isAnswer(error) {
  return /** @type {grpc.ServiceError} */ (error).metadata?.get("walbroker-reason").length > 0;
}

/** @param {string} directory */
function readCredentials(directory) {
  const [authority, key, certificate] = ["ca", "key", "cert"].map((name) =>
    readFileSync(join(directory, `${name}.pem`)),
  );
  return grpc.credentials.createSsl(authority, key, certificate);
}
