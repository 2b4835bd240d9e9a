// The one judgement of a stamp: what an archive holds against it, beyond whether its record verifies.
#pragma once

#include <memory>
#include <mutex>

#include "device/bounds/windows.h"
#include "inquiry/custody/custody.h"
#include "inquiry/issuers.h"
#include "inquiry/judge/continuity.h"
#include "inquiry/judge/covers.h"
#include "inquiry/judge/flags.h"

namespace meshtime::inquiry {

/// How long after its instant a stamp may be signed and witnessed without remark. A device gives a time
/// to a capture for as long as it keeps its history.
inline constexpr Nanos kAllowedDelay = kHistory + 10 * kSecond;

struct Judgement {
  std::string caution;    ///< For people. Empty for a sound stamp.
  bool in_doubt = false;  ///< Its time may be false, so it proves no order.
  bool refuted = false;   ///< The archive proves that its issuer was at fault over it.

  void add(const std::string& reason, bool doubt);
};

/// The findings about one device's logs.
class Dossier {
 public:
  explicit Dossier(std::vector<Finding> findings, CounterBook counters = {});

  /// By the findings alone.
  [[nodiscard]] Judgement on(const StampId& id) const;
  /// With all that its own entry says against it.
  [[nodiscard]] Judgement on(const Entry& entry, std::size_t index, const SignatureCheck& signature) const;
  [[nodiscard]] const std::vector<Finding>& findings() const { return findings_; }
  [[nodiscard]] const CounterBook& counters() const { return counters_; }

 private:
  std::vector<Finding> findings_;  ///< By kind, then by place.
  std::vector<Seq> reach_;         ///< The last place that any so far of that kind and log names.
  CounterBook counters_;
};

/// Safe from any thread. The archive must outlive it.
class Judge {
 public:
  /// Reads every journal. Of a large archive it reads only what is new since the last time, and judges that.
  Judge(const Archive& archive, std::size_t threads, Nanos allowed_delay = kAllowedDelay,
        bool afresh = false);

  /// Reads all of the device's logs, unless the catalogue has the result. It checks a signature only before
  /// it accuses the issuer. For an excerpt, it adds what the whole archive showed.
  [[nodiscard]] Dossier dossier(DeviceId device, bool needs_counters = true) const;
  /// The roots of the seals that the archive does not bear out.
  [[nodiscard]] std::set<std::string> broken_seals(std::size_t threads) const;
  /// Null if the archive is read whole.
  [[nodiscard]] const Catalogue* catalogue() const { return catalogue_.get(); }
  /// For a record from anywhere, which is also held against the archive's entry of the same id.
  [[nodiscard]] Judgement on(const VerifiedRecord& record) const;

  [[nodiscard]] const CoverBook& covers() const { return covers_; }
  [[nodiscard]] const Custody& custody() const { return custody_; }

  /// The findings that are about no one device: on its sources, its seals, or its being empty.
  [[nodiscard]] std::vector<Finding> general_findings() const;
  /// Those of them that are on its files. Ask last, as reading may bring damage to light.
  [[nodiscard]] std::vector<Finding> on_files() const;
  /// Every device that the roster or the archive names, in order.
  [[nodiscard]] std::vector<DeviceId> devices() const;
  /// False if the archive holds no journal, so that it could not know of any flag.
  [[nodiscard]] bool knows_of_flags() const { return flags_.journals() > 0; }
  [[nodiscard]] const FlagBook& flags() const { return flags_; }
  [[nodiscard]] const FormerNumbers& former_numbers() const { return former_numbers_; }
  [[nodiscard]] const Archive& archive() const { return archive_; }

 private:
  /// All that takes long to find out about one device.
  struct Examined {
    std::set<std::string> broken_seals;
    std::vector<Finding> of_custody;
    Continuity logs;
    std::string last_seals;  ///< Stands for those that were new when it was last examined.

    auto kept() { return std::tie(broken_seals, of_custody, logs, last_seals); }
  };

  [[nodiscard]] std::set<std::string> unchecked_seals() const;
  void expect(const Changes& changes) const;
  void catch_up(std::size_t threads);
  void check_custody(DeviceId device, Examined& found) const;
  [[nodiscard]] Examined examined(DeviceId device, bool needs_counters) const;
  /// What is wrong with the seals as a whole, and the devices that they name.
  [[nodiscard]] std::pair<std::vector<Finding>, std::set<DeviceId>> of_seals() const;
  [[nodiscard]] std::vector<Finding> inherited(DeviceId device) const;

  const Archive& archive_;
  FormerNumbers former_numbers_;
  std::unique_ptr<Catalogue> catalogue_;
  Custody custody_;
  CoverBook covers_;
  FlagBook flags_;
  Nanos allowed_delay_;
  mutable std::once_flag sought_unseen_tries_;
  mutable std::multimap<DeviceId, Finding> unseen_tries_;
};

/// Visits at least those entries of the device's, under any number that it has had, whose events have several
/// tries.
void for_possible_tries(const Judge& judge, DeviceId device, const std::function<void(const Entry&)>& visit);

}  // namespace meshtime::inquiry
