/* The meshtime client library: the time with a proven bound, and signed stamps, from a device on this host.
 *
 * Times are nanoseconds of TAI from 1970. Every function is safe to call from any thread, and none is safe in
 * a signal handler. Pointers must not be NULL unless a comment says so. */
#ifndef MESHTIME_MESHTIME_H
#define MESHTIME_MESHTIME_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define MESHTIME_MUST_CHECK __attribute__((warn_unused_result))

typedef enum meshtime_result {
  MESHTIME_OK = 0,
  MESHTIME_BAD_INPUT = 1,   /* Also a folder that is missing, or closed to this user. */
  MESHTIME_UNREACHABLE = 2, /* The daemon is not running or did not reply. Nothing was stamped. */
  MESHTIME_REFUSED = 3,     /* The daemon said no: a full disk, say. An event is in no log. */
  MESHTIME_IN_DOUBT = 4,    /* The event may be logged. Repeat it with the same retry key. */
  MESHTIME_TIMED_OUT = 5,   /* The time slept for had not come yet. */
  MESHTIME_ARCHIVED = 6 /* The retry key has its stamp, whose `id` is given. Only archives have the record. */
} meshtime_result;

/* Why this thread's last failed call failed. Valid until its next one. */
const char* meshtime_error(void);

/* ---- Clients ---- */

typedef struct meshtime_client meshtime_client;

/* `folder` is the device's; NULL means $MESHTIME_DEVICE, or else /var/lib/meshtime. The daemon need not be
 * running yet, and the client follows it through restarts. Gives NULL on failure. */
MESHTIME_MUST_CHECK meshtime_client* meshtime_open(const char* folder);
/* No other call on the client may be running. NULL is allowed. */
void meshtime_close(meshtime_client* client);

/* ---- The time ---- */

typedef enum meshtime_status {
  MESHTIME_UNSYNCHRONIZED = 0, /* There is no mine-wide interval. */
  MESHTIME_HOLDOVER = 1,       /* The interval is right, but growing. */
  MESHTIME_SYNCHRONIZED = 2
} meshtime_status;

/* What a device said about one instant. Copy it freely, and read it with the functions below. */
typedef struct meshtime_answer {
  uint64_t opaque[20];
} meshtime_answer;

/* An interval that is absent reads as INT64_MIN..INT64_MAX, so even code that ignores that is not wrong. */
typedef struct meshtime_interval {
  int64_t earliest_ns;
  int64_t latest_ns;
} meshtime_interval;

/* The name of an era or a group. All zero is none. */
typedef struct meshtime_name {
  uint64_t high;
  uint64_t low;
} meshtime_name;

/* A reading of the device's oscillator, and the start of the daemon that it counts from. */
typedef struct meshtime_moment {
  int64_t counter_ns;
  uint64_t boot;
} meshtime_moment;

/* The answer for an instant during the call, from shared memory. It widens and then refuses while the daemon
 * is paused or dead. Where the oscillator is not the host's it asks the daemon, and waits up to a second.
 * `client` may be NULL, which gives MESHTIME_UNSYNCHRONIZED. */
meshtime_answer meshtime_now(meshtime_client* client);

/* True once the device is synchronized with a half-width of at most `within_ns`; with `group`, once its group
 * interval is that tight. `last`, which may be NULL, gets the last answer. */
MESHTIME_MUST_CHECK bool meshtime_wait(meshtime_client* client, int64_t within_ns, bool group,
                                       int64_t timeout_ns, meshtime_answer* last);

/* The answer for each of `count` moments, from `meshtime_capture`, as tight as it was then. Nothing is
 * stamped. A moment from before a reboot, or more than two minutes ago, is MESHTIME_UNSYNCHRONIZED, as are
 * all if the call fails. To date samples between two captures, give moments with counters between theirs. */
MESHTIME_MUST_CHECK meshtime_result meshtime_answers_at(meshtime_client* client,
                                                        const meshtime_moment* moments, size_t count,
                                                        int64_t timeout_ns, meshtime_answer* answers);

meshtime_status meshtime_status_of(const meshtime_answer* answer);
/* Why the answer is not MESHTIME_SYNCHRONIZED, or "". The text lives as long as the library. */
const char* meshtime_reason(const meshtime_answer* answer);
/* True time lies in the mine-wide interval. */
bool meshtime_anchored(const meshtime_answer* answer);
/* 0 until the authority starts mine-wide time afresh. It is for people: two eras can share it. */
uint32_t meshtime_era(const meshtime_answer* answer);
/* Mesh times can be compared only under one era's name, and group intervals only under one group's. */
meshtime_name meshtime_era_name(const meshtime_answer* answer);
meshtime_name meshtime_group_name(const meshtime_answer* answer);
/* False if either is none. */
bool meshtime_same_name(meshtime_name a, meshtime_name b);
/* All zero if the daemon could not be reached. */
meshtime_moment meshtime_moment_of(const meshtime_answer* answer);

/* The interval that can be compared with any other device's in the same era. */
MESHTIME_MUST_CHECK meshtime_status meshtime_mine_interval(const meshtime_answer* answer,
                                                           meshtime_interval* out);
/* An interval that stays tight through a split, and may be there under any status. Compare it only with one
 * of the same `meshtime_group_name`, of which `group` gets only the first half. */
MESHTIME_MUST_CHECK bool meshtime_group_interval(const meshtime_answer* answer, meshtime_interval* out,
                                                 uint64_t* group);
/* Bounds on true time, once an anchor has been heard of. */
MESHTIME_MUST_CHECK bool meshtime_true_interval(const meshtime_answer* answer, meshtime_interval* out);
/* The same as POSIX nanoseconds, the scale of time() and of most file formats. Only this is proven UTC,
 * so it is absent from `meshtime_leap_table_expiry` on. */
MESHTIME_MUST_CHECK bool meshtime_utc_interval(const meshtime_answer* answer, meshtime_interval* out);
/* Mesh time, inside the mine-wide interval; 0 if unsynchronized. A call of `meshtime_now` never gives less
 * than one on the same client that had returned before it began, in whatever thread. */
MESHTIME_MUST_CHECK meshtime_status meshtime_time(const meshtime_answer* answer, int64_t* time_ns);

/* True only if that is proven, for answers from any devices of one mine. If neither is, nobody can tell. */
bool meshtime_surely_before(const meshtime_answer* a, const meshtime_answer* b);
bool meshtime_surely_after(const meshtime_answer* a, const meshtime_answer* b);
/* The same against a mesh time, such as a deadline. */
bool meshtime_surely_before_time(const meshtime_answer* answer, int64_t time_ns);
bool meshtime_surely_after_time(const meshtime_answer* answer, int64_t time_ns);

/* Between the scale of answers and POSIX nanoseconds, which are 37 s behind it. The result is UTC only as far
 * as the time is true time: see `meshtime_anchored`. The edges of an absent interval stay as they are. */
int64_t meshtime_to_posix(int64_t time_ns);
int64_t meshtime_from_posix(int64_t posix_ns);
/* The POSIX time after which these could be missing a leap second. Updating tzdata moves it. */
int64_t meshtime_leap_table_expiry(void);

/* Writes a time as UTC, as in 2027-01-04T22:48:18.123456789Z, and returns `text`. Past that expiry it has
 * no Z. It only converts: a mesh time is UTC only if its answer is `anchored`. */
#define MESHTIME_UTC_SIZE 32
char* meshtime_format_utc(int64_t time_ns, char text[MESHTIME_UTC_SIZE]);

/* ---- Sleeping ---- */

typedef struct meshtime_wakeup {
  int64_t target_ns;
  meshtime_interval late; /* Proven bounds on how long after the target `answer` was read. */
  int64_t missed;         /* Ticks that were skipped before this one. */
  meshtime_answer answer;
} meshtime_wakeup;

/* Returns once mesh time has reached `time_ns`, at once if it already has. If `group` is not NULL, it goes by
 * the middle of that group's interval instead, which stays tight through a split. It sleeps, and spins for
 * the last 0.2 ms. It gives MESHTIME_REFUSED as soon as the device has no such interval or the era changes.
 * Act only on MESHTIME_OK, and only if `late` is small enough: holdover or a busy host makes it large. */
MESHTIME_MUST_CHECK meshtime_result meshtime_sleep_until(meshtime_client* client, int64_t time_ns,
                                                         const uint64_t* group, int64_t timeout_ns,
                                                         meshtime_wakeup* out);

/* Ticks fall at `phase_ns` plus each whole number of periods, so devices with equal tickers tick together. */
typedef struct meshtime_ticker {
  int64_t period_ns; /* From 1 us to a year. */
  int64_t phase_ns;
  int64_t next_ns; /* The library's. Start it at 0. */
} meshtime_ticker;

/* Sleeps until the next tick. A caller that is more than a period behind skips to the latest. It fails once
 * if the era has changed since the last. A ticker is for one thread at a time. */
MESHTIME_MUST_CHECK meshtime_result meshtime_tick(meshtime_client* client, meshtime_ticker* ticker,
                                                  const uint64_t* group, int64_t timeout_ns,
                                                  meshtime_wakeup* out);

/* The same two, given a group's whole name in place of its first half. */
MESHTIME_MUST_CHECK meshtime_result meshtime_sleep_until_in(meshtime_client* client, int64_t time_ns,
                                                            const meshtime_name* group, int64_t timeout_ns,
                                                            meshtime_wakeup* out);
MESHTIME_MUST_CHECK meshtime_result meshtime_tick_in(meshtime_client* client, meshtime_ticker* ticker,
                                                     const meshtime_name* group, int64_t timeout_ns,
                                                     meshtime_wakeup* out);

/* ---- Stamps ---- */

#define MESHTIME_DIGEST_SIZE 32
#define MESHTIME_MAX_BATCH 16384

typedef struct meshtime_event {
  uint8_t digest[MESHTIME_DIGEST_SIZE]; /* SHA-256 of whatever describes the event. */
  const meshtime_moment* at;            /* When it happened, at most two minutes ago. NULL: this call. */
  /* The same key, digest and label get the first stamp again, even after a restart. If the disk has lost it
   * and no holder is in reach, they get a new one, which inquiries fold into the first. With another label
   * they are another event. NULL for none; not "". */
  const char* retry_key;
} meshtime_event;

typedef struct meshtime_stamp {
  meshtime_result result;
  const char* error;      /* "" if the result is MESHTIME_OK. Only then are the fields after `id` set. */
  const char* id;         /* Also set with MESHTIME_ARCHIVED, and with MESHTIME_IN_DOUBT if it is known. */
  meshtime_answer answer; /* An unsynchronized device stamps too, with no interval. */
  int copies;             /* This device's disk, and each neighbour that signed for a copy. */
  const uint8_t* record;  /* Self-contained, for `meshtime verify`. */
  size_t record_size;
  void* owner; /* The library's. */
} meshtime_stamp;

void meshtime_sha256(const void* bytes, size_t size, uint8_t digest[MESHTIME_DIGEST_SIZE]);

/* Reads the oscillator, as cheaply as `meshtime_now`, so that an event can be stamped later. */
MESHTIME_MUST_CHECK meshtime_result meshtime_capture(meshtime_client* client, meshtime_moment* out);

/* Stamps `count` events and waits until each is durable or has failed. Gives the result of the first that
 * failed. It always fills all of `stamps`, which must then be released. */
MESHTIME_MUST_CHECK meshtime_result meshtime_stamp_events(meshtime_client* client,
                                                          const meshtime_event* events, size_t count,
                                                          int64_t timeout_ns, meshtime_stamp* stamps);

/* The same, with a label for each event, such as "gas alarm", or NULL for none. A label is one line of UTF-8,
 * and is signed with the stamp. */
#define MESHTIME_MAX_LABEL 64
MESHTIME_MUST_CHECK meshtime_result meshtime_stamp_labelled(meshtime_client* client,
                                                            const meshtime_event* events,
                                                            const char* const* labels, size_t count,
                                                            int64_t timeout_ns, meshtime_stamp* stamps);

#define MESHTIME_MAX_DATA 256

typedef struct meshtime_details {
  const char* label; /* As above. */
  /* The event itself, for the stamp to carry to the archive, or NULL. The digest may then be zeros. */
  const void* data;
  size_t data_size; /* More than MESHTIME_MAX_DATA fails the whole call, with MESHTIME_BAD_INPUT. */
  bool urgent;      /* An alarm. It always rings, and within the device's ration it travels first. */
} meshtime_details;

/* The same, with details for each event. */
MESHTIME_MUST_CHECK meshtime_result meshtime_stamp_detailed(meshtime_client* client,
                                                            const meshtime_event* events,
                                                            const meshtime_details* details, size_t count,
                                                            int64_t timeout_ns, meshtime_stamp* stamps);

/* What the stamp carries, or NULL. The bytes last until the stamp is released. */
const uint8_t* meshtime_data(const meshtime_stamp* stamp, size_t* size);
/* As it was signed, which for a retry is as it was first asked. */
bool meshtime_is_urgent(const meshtime_stamp* stamp);
/* Its event had a retry key and no capture, and the device could not rule out an earlier try. The event then
 * came no later than the stamp's answer, and perhaps long before. */
bool meshtime_may_be_retry(const meshtime_stamp* stamp);

/* For a pick: asks this device and those near it to log dense trails around a moment of the last 20 s, so
 * that stamps of it can be compared closely. Nothing rings. An older moment gives MESHTIME_REFUSED. */
MESHTIME_MUST_CHECK meshtime_result meshtime_keep_trails(meshtime_client* client, meshtime_moment at);

/* Waits until a gateway has archived a stamp of this device's, or gives MESHTIME_TIMED_OUT. An alarm needs
 * two gateways, if a second answers. The stamp is sent whether or not anybody waits. */
MESHTIME_MUST_CHECK meshtime_result meshtime_wait_delivered(meshtime_client* client, const char* id,
                                                            int64_t timeout_ns);

/* What neighbours signed about the stamp. Save it beside the record, as RECORD.receipts: without it the time
 * is only the issuer's word. The bytes last until the stamp is released. */
const uint8_t* meshtime_receipts(const meshtime_stamp* stamp, size_t* size);

/* A stamp that this device issued, or holds a copy of. It always fills `stamp`, which must then be released.
 */
MESHTIME_MUST_CHECK meshtime_result meshtime_get(meshtime_client* client, const char* id, int64_t timeout_ns,
                                                 meshtime_stamp* stamp);

/* Frees the texts and records of these stamps. Releasing twice does no harm. */
void meshtime_release(meshtime_stamp* stamps, size_t count);

/* ---- Instruments ---- */

/* An instant that is known only to lie between two moments of one start. Two captures make one. A stamp is
 * for one moment, so to prove such an instant, stamp both ends in one batch. */
typedef struct meshtime_span {
  meshtime_moment earliest;
  meshtime_moment latest;
} meshtime_span;

/* The span of a past instant that was within `error_ns` of when one of this host's clocks read
 * `timestamp_ns`. CLOCK_MONOTONIC_RAW adds no doubt. CLOCK_MONOTONIC, CLOCK_BOOTTIME and CLOCK_REALTIME can
 * be steered, which adds about 0.15% of its age if calls on any of them came before and after it,
 * within 10 s of each other, and otherwise up to 30%. The call itself counts. They read adjtimex. One of
 * CLOCK_REALTIME must be from after the client was opened and the clock last set. */
MESHTIME_MUST_CHECK meshtime_result meshtime_span_of(meshtime_client* client, int clock, int64_t timestamp_ns,
                                                     int64_t error_ns, meshtime_span* out);

/* As `meshtime_answers_at`, with bounds that hold wherever in the span the instant was. */
MESHTIME_MUST_CHECK meshtime_result meshtime_answer_over(meshtime_client* client, const meshtime_span* span,
                                                         int64_t timeout_ns, meshtime_answer* out);

/* A digitizer's clock. Its bounds assume that its true rate is always within `ppm` of `rate_hz`, and that
 * every sample is counted. The client must outlive it. Gives NULL on failure. */
typedef struct meshtime_sample_clock meshtime_sample_clock;
MESHTIME_MUST_CHECK meshtime_sample_clock* meshtime_sample_clock_open(meshtime_client* client, double rate_hz,
                                                                      double ppm);
/* No other call on it may be running. NULL is allowed. */
void meshtime_sample_clock_close(meshtime_sample_clock* clock);

/* Says when a sample was taken, within the last two minutes. Each tie must be of a later sample than the
 * last. MESHTIME_REFUSED or MESHTIME_UNREACHABLE means that the device has no time for it: carry on, and the
 * other ties cover the gap. MESHTIME_BAD_INPUT is also for a tie that contradicts the rating, time or none.
 * Samples after the last good tie then have no answer until another fits, and those between the two only if
 * the next tie refutes the refused one. If the count has gone back, no sample has one. If samples were lost,
 * or the count began again, open a new clock. */
MESHTIME_MUST_CHECK meshtime_result meshtime_tie(meshtime_sample_clock* clock, int64_t sample,
                                                 const meshtime_span* taken, int64_t timeout_ns);

/* The answer for any sample within a year of a tie, without asking the daemon. It has no moment. Away from
 * the nearest tie its mesh intervals widen by `ppm` + 480 ppm, and true time by `ppm`. Later ties may narrow
 * it. */
MESHTIME_MUST_CHECK meshtime_result meshtime_sample_answer(meshtime_sample_clock* clock, int64_t sample,
                                                           meshtime_answer* out);
/* The sample's span, for stamping a pick. */
MESHTIME_MUST_CHECK meshtime_result meshtime_sample_span(meshtime_sample_clock* clock, int64_t sample,
                                                         meshtime_span* out);

typedef struct meshtime_deadline {
  meshtime_moment at;
  int64_t raw_ns;         /* `at` on CLOCK_MONOTONIC_RAW. INT64_MAX if the oscillator is not the host's. */
  meshtime_interval late; /* Proven bounds on how long after the time the counter will read `at`. */
  meshtime_answer answer; /* For `at`. */
} meshtime_deadline;

/* The counter's reading at a mesh time up to 60 s ahead, for a hardware timer. `group` is NULL, or as for
 * `meshtime_sleep_until_in`. The bound holds even if the daemon then dies, but not across a suspend. It is
 * tightest within a second of the time. MESHTIME_REFUSED if the time has passed or the device has none. */
MESHTIME_MUST_CHECK meshtime_result meshtime_counter_at(meshtime_client* client, int64_t time_ns,
                                                        const meshtime_name* group, meshtime_deadline* out);

#ifdef __cplusplus
}
#endif

#endif
