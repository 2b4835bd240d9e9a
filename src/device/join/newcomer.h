// A device that has only its own key and its authority's, and asks its neighbours for the rest. Like
// `Device`, which takes its place once it has a roster, it has no I/O or clock of its own.
#pragma once

#include "common/base/random.h"
#include "device/join/frames.h"
#include "device/mac/hopping.h"
#include "device/mac/radio.h"

namespace meshtime::join {

/// Where the roster's file is put together. This one is the heap. Firmware gives flash.
class Spool {
 public:
  virtual ~Spool() = default;
  /// False if there is no room.
  virtual bool append(ByteView bytes) {
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
    return true;
  }
  virtual void clear() { bytes_ = Bytes(); }
  [[nodiscard]] virtual ByteView view() const { return bytes_; }

 private:
  Bytes bytes_;
};

struct Progress {
  std::optional<Word::Says> word;  ///< The most hopeful that a neighbour has lately given.
  std::size_t fetched = 0;
  std::size_t roster_bytes = 0;  ///< 0 unless it is fetching.
  int false_rosters = 0;         ///< Those that came whole, and did not admit it to that authority's mine.
};

class Newcomer {
 public:
  struct Setup {
    KeyPair key;
    PublicKey authority{};
    MineRules radio;  ///< Only the radio's own ratings and the budget of frames matter.
    std::uint64_t seed = 0;
    const Scheme* scheme = &ed25519();
    std::shared_ptr<Spool> spool = std::make_shared<Spool>();
    /// A successor of the authority. A roster that it has never signed is then the work of a key that it
    /// replaced. Without it, the newcomer goes by what its neighbours say.
    std::optional<PublicKey> signer;
  };
  /// As in `DeviceOutput`.
  struct Output {
    std::vector<OutgoingFrame> frames;
    std::optional<std::vector<Listening>> listen;
  };

  Newcomer(Setup setup, Counter now);

  /// The frame is untrusted.
  void on_frame(ByteView frame, Counter now);
  void on_timer(Counter now);
  [[nodiscard]] Counter next_timer() const;
  Output& output() { return output_; }

  /// Null until it has one that the authority has signed, and in which its key is live.
  [[nodiscard]] const RosterPtr& roster() const { return roster_; }
  [[nodiscard]] Progress progress() const;

 private:
  struct Fetch {
    Offer offer;
    SharedKey shared{};
    bool from_start = false;
    Uptime gives_up;
    std::array<Bytes, kWindow> ahead;
  };

  void knock();
  void tune();
  void on_offer(const Offer& offer);
  void on_piece(Fetch& fetch, const Piece& piece);
  void want(const Fetch& fetch, std::uint32_t train);
  void on_succession(const Succession& succession);
  /// More devices than may lie have told of a succession that it lacks.
  [[nodiscard]] bool is_disowned(const Roster& roster) const;
  void finish(const Fetch& fetch);
  void shun(const PublicKey& sponsor);

  Setup setup_;
  UptimeClock clock_;
  Pace pace_;
  Hopping hopping_;
  Random random_;
  Output output_;
  std::uint8_t channel_ = 0;
  Uptime knocks_at_;
  Uptime retunes_at_;
  Uptime knocking_since_;
  std::optional<Word::Says> word_;
  Uptime word_until_;
  std::optional<Fetch> fetch_;
  std::vector<PublicKey> shunned_;
  std::vector<Succession> successions_;  ///< Nothing can check them before a roster has come.
  int false_rosters_ = 0;
  RosterPtr roster_;
};

}  // namespace meshtime::join
