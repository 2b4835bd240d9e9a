// Works out from one device's logs, and its neighbours' flags, where its counter was unbroken.
#pragma once

#include "inquiry/judge/flags.h"
#include "inquiry/stretches.h"

namespace meshtime::inquiry {

/// By the logs that are here alone. `course` is made if the device was ever accused.
Stretches find_stretches(const Roster& roster, const FlagBook& flags, const Member& start, Rows& volume,
                         Course& course);

class CounterBook {
 public:
  /// It knows of no unbroken stretch.
  CounterBook() = default;
  /// An excerpt holds too little to tell, so it has what its manifest says.
  CounterBook(const Archive& archive, const FlagBook& flags, DeviceId device, Rows& volume,
              const Catalogue* catalogue);
  /// Its courses are not kept.
  auto kept() { return std::tie(stretches_); }

  [[nodiscard]] const Stretches& of(BootId boot) const;
  [[nodiscard]] const StretchesByStart& all() const { return stretches_; }
  /// Empty unless the device was ever accused.
  [[nodiscard]] const Course& course(BootId boot) const;

 private:
  StretchesByStart stretches_;
  std::map<BootId, Course> courses_;
};

}  // namespace meshtime::inquiry
