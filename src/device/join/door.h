// A running device's dealings with newcomers. It passes their requests on, and gives the roster to those that
// have been admitted. It does nothing, and listens no longer, while nobody knocks.
#pragma once

#include "device/join/lottery.h"
#include "device/mac/radio.h"
#include "device/roster/identity.h"

namespace meshtime::join {

class Door {
 public:
  struct Owner {
    /// See `Mac::lend`.
    std::function<Uptime(Nanos length, std::uint8_t channel)> borrow_radio;
    /// False if there is no way to a gateway.
    std::function<bool(std::span<const PublicKey>)> pass_on;
  };

  /// The identity and the clock are kept up to date by the owner, and must outlive it.
  Door(const Identity& identity, const UptimeClock& clock, Owner owner);

  /// Takes what `knock_body` gives, which is untrusted.
  void on_frame(ByteView body);
  void on_timer(std::vector<OutgoingFrame>& frames);
  [[nodiscard]] Deadline next_timer() const;

 private:
  /// A newcomer whose key is in the roster.
  struct Guest {
    Knock knock;
    std::uint32_t ticket = 0;
    RosterPtr roster;  ///< As it was offered.
    Uptime due;
    std::optional<SharedKey> shared;
    std::uint32_t trains = 1;
    Want want;  ///< The latest. Its `train` is 0 until the guest has proved that it has the key.
    int silences = 0;
  };
  struct Reply {
    std::variant<Word, Succession> says;
    std::uint8_t channel = 0;
  };

  void on_knock(const Knock& knock);
  void on_want(const Want& want, ByteView body);
  void answer_strangers();
  void tell_of_succession(const Knock& knock);
  void invite(const Knock& knock);
  std::vector<Bytes> next_train(Guest& guest, std::size_t most) const;
  [[nodiscard]] const Ratings& ratings() const { return identity_.roster->rules().ratings; }

  const Identity& identity_;
  const UptimeClock& clock_;
  Owner owner_;
  Random random_;
  Allowance lookups_;
  Lottery strangers_;
  Lottery admitted_;
  std::vector<Reply> replies_;
  std::vector<Guest> guests_;
  Uptime rests_until_;
};

}  // namespace meshtime::join
