// Sees to it that all in a gateway's archive is in another too. Devices erase what two archives have, so
// after the loss of one, the other may hold the last copy.
#pragma once

#include <map>
#include <set>

#include "device/log/cable.h"
#include "device/log/context.h"
#include "device/log/exchange/messages.h"
#include "device/log/gateway/radio_partners.h"
#include "device/net/gateway/cable_peers.h"

namespace meshtime {

/// It passes over the archive whenever another may have lost something. Of each log it asks what the others
/// have, and sends its partner the rest. One request is out at a time. It goes by radio if no other gateway
/// has been in touch by cable for `kGrace`.
class SecondArchive {
 public:
  /// A gateway that cannot archive is waited for this long. Else a restart would have its share copied.
  static constexpr Nanos kGrace = 180 * kSecond;
  static constexpr Nanos kAgainAfterFailure = 120 * kSecond;
  static constexpr Nanos kAgainAnyway = 6 * 3600 * kSecond;
  /// The token with which an archive says, unasked, that somebody else has added to the logs of a device.
  static constexpr std::uint64_t kUnasked = 0;

  /// `last_token` is shared with all else that asks the archive or a partner.
  SecondArchive(Context& context, net::CablePeers& peers, RadioPartners radio,
                std::vector<ArchiveBatch>& output, std::uint64_t& last_token)
      : context_(context),
        peers_(peers),
        radio_(std::move(radio)),
        output_(output),
        last_token_(last_token) {}

  /// Call at least every few seconds.
  void run();
  [[nodiscard]] bool awaits(std::uint64_t token) const { return step_ != Step::none && token == token_; }
  /// This archive may be alone with some entries of that device's, so a pass over its logs comes soon.
  void suspect(DeviceId issuer);
  void on_archived(const std::optional<LogHolding>& holding);
  /// Takes untrusted statements.
  void on_partner_answer(DeviceId from, Reader in);
  /// It has entries that no other archive would take, or has long been sending some.
  [[nodiscard]] bool is_behind() const;

 private:
  enum class Step : std::uint8_t { none, listing, asking, fetching, sending };

  void watch_peers();
  void go_on();
  void ask_archive(Step step, ArchiveBatch batch);
  void ask_peers(Step step, const std::vector<DeviceId>& peers, std::vector<Row> rows);
  void repeat_request();
  void on_statement(DeviceId from, const std::optional<Statement>& said);
  void pass_over(DeviceId peer);
  void on_all_answers();
  void end_pass();

  Context& context_;
  net::CablePeers& peers_;
  RadioPartners radio_;
  std::vector<ArchiveBatch>& output_;
  std::uint64_t& last_token_;

  std::vector<DeviceId> able_;  ///< The other gateways that were archiving, at the last look.
  Uptime radio_from_ = context_.now + kGrace;
  bool by_radio_ = false;
  std::optional<std::uint16_t> edition_;
  std::map<DeviceId, Uptime> excused_;  ///< Those that have lately stopped, and until when.
  Uptime look_at_;
  Uptime pass_at_;
  std::set<DeviceId> suspects_;
  Uptime suspects_at_;
  bool left_some_ = false;  ///< In the last pass.
  Uptime sending_since_;
  Uptime sent_at_;

  // Of the pass.
  bool passing_ = false;
  std::set<DeviceId> only_;  ///< The issuers that it is about. Empty for all.
  bool failed_ = false;
  bool unsent_ = false;
  std::set<DeviceId> mute_;  ///< They have left a request unanswered, and are asked no more.
  LogHolding here_;          ///< Of the log in hand, what is still to be asked about,
  RangeSet owed_;            ///< and what is still to be sent.

  // Of the request that is out.
  Step step_ = Step::none;
  std::uint64_t token_ = 0;
  Challenge challenge_;
  Bytes request_;
  std::optional<Replicator::Job> radio_request_;  ///< In its place.
  std::vector<DeviceId> awaited_;
  int tries_ = 0;
  Uptime overdue_at_;
  RangeSet covered_;  ///< The places that it is about, and that every answer speaks of.
  RangeSet held_;     ///< By any of those that have answered,
  RangeSet matched_;  ///< and as well witnessed as here.
};

/// The body of a request to another gateway. A statement that must be cut short begins at `from`.
Bytes partner_request(const Challenge& challenge, Seq from, const RangeSet& compared,
                      const ArchiveBatch& batch);

}  // namespace meshtime
