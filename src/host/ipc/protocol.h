// What clients and the daemon say over the device's socket. docs/formats-local.md has the bytes.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/base/disk.h"
#include "common/crypto/crypto.h"
#include "device/health/checkup.h"
#include "device/log/log_report.h"
#include "device/mac/report.h"
#include "device/roster/census.h"
#include "device/timekeeper/report.h"

namespace meshtime::ipc {

inline constexpr std::uint8_t kVersion = 5;
/// The last that added to reports for operators.
inline constexpr std::uint8_t kReportVersion = 4;
/// A request that needs nothing later is made in this one, which the daemons of 0.5 and 0.6 know.
inline constexpr std::uint8_t kClientVersion = 3;
/// A daemon replies in the version that it is asked in. Each later one only appends fields.
inline constexpr std::uint8_t kOldestVersion = 2;
/// No start has this name, so an event that was captured in it only looks its retry key up.
inline constexpr BootId kNoBoot = 0;
inline constexpr const char* kSocketFile = "socket";
/// Until it has a roster, the daemon tells whoever connects here how far it has come.
inline constexpr const char* kJoiningSocketFile = "joining";
inline constexpr std::size_t kMaxBatch = 256;
/// Stamps and look-ups that one daemon has in hand. Any more fail at once, and may be retried.
inline constexpr std::size_t kMaxPending = 4096;
inline constexpr std::size_t kMaxMessageBytes = 4U << 20U;
inline constexpr std::size_t kMessageKinds = 7;
/// The tag of a `Refusal` of the whole connection, which the daemon then closes.
inline constexpr std::uint64_t kUntagged = 0;

/// A counter reading, and the start that it counts from.
struct Captured {
  Counter counter;
  BootId boot = 0;
  friend bool operator==(const Captured&, const Captured&) = default;
};

struct Event {
  Digest digest{};
  std::optional<Captured> at;  ///< If absent, the counter is captured when the request arrives.
  std::optional<std::array<std::uint8_t, 16>> retry_key;
  std::string label;
  std::optional<std::array<std::uint8_t, 16>> second_key;  ///< Only `StampUnderTwoKeys` carries it.
  std::optional<Bytes> data;  ///< The event itself, for the stamp to carry. `digest` is then ignored.
  bool urgent = false;
  /// The caller named no instant, and `at` is only when its call began. A later start ignores that.
  bool at_call = false;
};

/// Answered by `Answer`.
struct Now {};
/// Answered by `Captured`.
struct Capture {};
/// Answered by one `Stamped` for each event, in any order, or by one `Refusal`.
struct Stamp {
  std::vector<Event> events;  ///< 1 to `kMaxBatch`.
  bool want_records = true;
};
/// The same, and each event's second key finds its stamp too.
struct StampUnderTwoKeys {
  struct Item : Event {};
  std::vector<Item> events;
};
/// Answered by `Stamped`.
struct Get {
  std::string id;
  bool at_once = false;  ///< No copy is confirmed over the radio.
};
/// Answered by `Answers`.
struct AnswersAt {
  std::vector<Captured> readings;  ///< At most `kMaxBatch`.
};
/// Answered by `Report`.
struct AskReport {};
/// The shared page is to keep the forecasts of a report until then, however the daemon is held up. Answered
/// by `Answer`.
struct Assure {
  Counter until;
};
/// Asks for dense trails around a reading. Answered by `Captured`.
struct KeepTrails : Captured {};
/// Answered by `CensusReport`. With no call it only asks about the latest.
struct AskCensus {
  Bytes call;
};
/// Answered by `RosterTaken`.
struct OfferRoster {
  Bytes update;
};

/// Answered by `Challenge`.
struct AskChallenge {};
/// Answered by `LogRows`, for a collector in the roster only.
struct ReadLogs {
  DeviceId collector = 0;
  Signature proof{};  ///< Its signature on this connection's challenge.
  KeyRange range;     ///< Within one of the tables of entries, evidence or checkpoints.
};
/// Answered by `Freeing`.
struct FreeLogs {
  Bytes acknowledgement;  ///< See device/record/receipt.h.
};

/// Answered by `Mine`.
struct AskMine {};
/// Answered by `RosterBytes`.
struct AskRoster {
  std::uint64_t offset = 0;
  bool rival = false;  ///< Asks for another branch that it knows of. There are no bytes if it knows none.
};

/// Answered by `Newcomers`, on a gateway.
struct AskNewcomers {};

/// Answered by `Gathered`. See `Device::ask`.
struct AskAfar {
  std::uint64_t client = 0;
  std::vector<Errand> errands;  ///< At most `kMaxBatch`.
};
/// Answered by `Alarms`.
struct AskAlarms {};

struct Stamped {
  /// As `copies`, with an error: the event was stamped as `id`, and only archives have its record.
  static constexpr int kArchived = -1;

  std::uint32_t index = 0;  ///< The event's place in its batch.
  std::string error;        ///< Empty if the stamp was issued or found.
  std::string id;
  Answer answer;
  int copies = 0;
  Bytes record;
  Bytes receipts;             ///< The file that goes beside the record.
  bool in_doubt = false;      ///< With an error: the event may be logged, and its retry key gets it later.
  std::optional<bool> clear;  ///< It is beyond any one fall. Only its issuer can say.
  std::optional<bool> delivered;  ///< A gateway has said that its archive has it. The same.
  std::optional<Bytes> data;
  bool urgent = false;  ///< As it was signed, which for a retry is as it was first asked.
};

struct Answers {
  std::vector<Answer> answers;  ///< One for each reading, in order.
};

struct Traffic {
  std::uint64_t frames = 0;
  std::uint64_t bytes = 0;
};

/// Totals since this boot.
struct Counters {
  std::array<Traffic, kMessageKinds> sent{};  ///< By `MessageKind`.
  Traffic received;
  std::uint64_t feed_pulses = 0;
  std::uint64_t stamps_issued = 0;
  std::uint64_t stamps_failed = 0;
  std::uint64_t disk_requests = 0;
  std::uint64_t disk_errors = 0;
  std::uint64_t flags_raised = 0;
  std::uint64_t clients_dropped = 0;
  std::uint64_t feed_pulses_dropped = 0;
  std::uint64_t other_version_frames = 0;  ///< Heard in another version of the radio protocol.
};

struct Named {
  DeviceId device = 0;
  std::string name;
};

struct Report {
  DeviceId device = 0;
  std::uint32_t roster_version = 0;
  KeeperReport keeper;
  Counters counters;
  std::string disk_error;         ///< The latest failure of the disk, if there was one in the last minute.
  std::vector<Accusation> flags;  ///< The latest that were raised or cleared, oldest first.
  std::vector<Named> names;       ///< Of the devices that the report mentions, where the roster has one.
  std::vector<std::string> warnings;  ///< What is wrong just now with the network, the feed or the host.
  UplinkReport uplink;
  LogReport log;
  AirReport air;
  bool calendars_unrated = false;
  std::vector<DeviceId> voters_unheard;  ///< Those missing from the timekeeper's `seats_heard`.
  Battery battery;

  /// Empty if it has none.
  [[nodiscard]] std::string name_of(DeviceId named) const;
};

struct Mine {
  DeviceId device = 0;
  std::optional<MineReport> report;  ///< Absent unless the device is a gateway.
  Digest roster_head{};
};

/// An urgent stamp that has reached a gateway.
struct Alarm {
  /// It is shown first, and alerted on, for this long after it arrives.
  static constexpr Nanos kNewsFor = 600 * kSecond;

  std::string id;
  DeviceId device = 0;
  std::string name;  ///< As it was then, or else the device's number. A revoked one is marked.
  std::string place;
  std::string label;
  std::optional<Bytes> data;
  Nanos age = 0;               ///< Since it reached this one.
  std::optional<Nanos> delay;  ///< Until then, if its time and this gateway's could be compared.
};

struct Alarms {
  bool is_gateway = false;
  std::uint64_t arrived = 0;  ///< Since this start.
  std::vector<Alarm> alarms;  ///< The newest first.
};

/// Of the file of the roster in force, which the daemon may not have saved. Empty at its end.
struct RosterBytes {
  static constexpr std::size_t kMost = 256U << 10U;
  Bytes bytes;
};

/// Those that have lately asked to join.
struct Newcomers {
  struct Request {
    PublicKey key{};
    Nanos age = 0;
    std::vector<DeviceId> heard_by;
  };
  std::vector<Request> requests;
};

struct RosterTaken {
  std::uint32_t version = 0;
};

/// Differs for each connection and each start.
struct Challenge {
  DeviceId device = 0;
  Digest nonce{};
};
/// What a collector signs.
Bytes signed_bytes(const Challenge& challenge);

struct LogRows {
  std::vector<Row> rows;
  bool more = false;  ///< The range may hold rows that did not fit.
};

struct Freeing {
  bool busy = false;  ///< Nothing was done, so send it again later.
};

/// May answer any request.
struct Refusal {
  std::string reason;
};

/// A message's kind on the wire is its place in these lists, so new ones go at the end.
using RequestBody = std::variant<Now, Capture, Stamp, Get, AskReport, OfferRoster, AskChallenge, ReadLogs,
                                 FreeLogs, AskCensus, AnswersAt, AskMine, AskRoster, StampUnderTwoKeys,
                                 AskNewcomers, AskAfar, AskAlarms, Assure, KeepTrails>;
using ReplyBody =
    std::variant<Refusal, Answer, Captured, Stamped, Report, RosterTaken, Challenge, LogRows, Freeing,
                 CensusReport, Answers, Mine, RosterBytes, Newcomers, Gathered, Alarms>;

struct Request {
  std::uint64_t tag = 0;  ///< Any number but `kUntagged`; its replies repeat it.
  RequestBody body;
  std::uint8_t version = kClientVersion;
};

struct Reply {
  std::uint64_t tag = 0;
  ReplyBody body;
  std::uint8_t version = kVersion;
};

/// A message without its length prefix.
Bytes encode(const Request& request);
Bytes encode(const Reply& reply);
/// These throw BadInput, naming the cause.
Request decode_request(ByteView message);
Reply decode_reply(ByteView message);

}  // namespace meshtime::ipc
