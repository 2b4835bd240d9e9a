// Evidence for the air: each part as its distance from what the stamp and the log's earlier parts foretell.
#pragma once

#include <functional>

#include "device/record/bit_coder.h"
#include "device/record/lean_bearing.h"
#include "device/record/packed.h"

namespace meshtime {

/// Parts that need not travel. A writer sets the first, and a reader the second.
struct CommonParts {
  std::function<std::optional<ShortTag>(const SharedBytes& part)> tag_if_known;
  std::function<SharedBytes(const ShortTag& tag)> find;
};

/// Codes the parts of a log's entries in order, and learns from each what to expect of the next.
class PartCoder {
 public:
  /// Any parts at all, made for this answer. One that it cannot foretell takes its full size.
  void code(BitCoder& coder, std::vector<SharedBytes>& parts, const Answer& answer, const CommonParts& common,
            const Roster& roster);

 private:
  /// The ways to write a part, in the order in which they are tried.
  enum Way : std::uint8_t { kAsBefore, kByTag, kBearing, kDatum, kMark, kWhole };

  /// What the last parts of one role showed.
  struct Guess {
    std::shared_ptr<const Datum> datum;
    Nanos lead = 0;  ///< Of the time that the rulers give, over the stamp's.
    Nanos width = 0;
    std::int64_t gain_ppb = 0;  ///< Of that time, on the issuer's counter.
    Samples baselines;
    Nanos shift = 0;
    std::vector<Voucher> vouchers;
    Odds has_backing, has_shift = kSeldom, has_feed = kSeldom, keeps_baseline{64};
    std::array<Odds, kMaxMembers> has_ruler{kMostly, kMostly, kMostly, kMostly};
    Scale named{2};
  };
  /// The first ruler of a bearing is guessed from the last bearing, and each other from the one before.
  struct RulerScales {
    Scale width, edge, age, base, base_width;
  };

  SharedBytes code_part(BitCoder& coder, const SharedBytes& part, std::size_t place,
                        const CommonParts& common);
  Bytes code_bearing(BitCoder& coder, BearingPart part, unsigned grain);
  void code_ruler(BitCoder& coder, Bearing& bearing, std::size_t ruler, Guess& guess, RulerScales& scales);
  void code_neighbours(BitCoder& coder, Bearing& bearing, Guess& guess);
  DeviceId code_device(BitCoder& coder, DeviceId device);
  Bytes code_datum(BitCoder& coder, const DatumPart& part);
  Line code_line(BitCoder& coder, const Line& line, Line guess, MeshTime born);
  Bytes code_mark(BitCoder& coder, Mark mark);

  // Of the entry in hand:
  const Roster* roster_ = nullptr;
  Nanos counter_ = 0;
  Nanos time_ = 0;

  std::vector<SharedBytes> parts_;  ///< The last entry's.
  std::array<Guess, 3> guesses_;    ///< By role.
  Role role_ = Role::truth;
  std::array<std::uint8_t, 3> role_after_{2, 2, 0};
  unsigned grain_ = 7;
  Mark mark_;
  std::vector<DeviceId> named_;
  /// For the first parts of an entry, and for the rest.
  std::array<std::array<Odds, kWhole>, 3> ways_{{{{{64}, {200}, {32}, kMostly, kMostly}},
                                                 {{{64}, kSeldom, kMostly, {}, kMostly}},
                                                 {{{64}, {32}, {200}, {}, kMostly}}}};
  std::array<RulerScales, 2> rulers_{{{Scale(7), Scale(7), Scale(7), Scale(3), Scale(3)},
                                      {Scale(5), Scale(5), Scale(1), Scale(2), Scale(1)}}};
  std::array<Scale, 12> of_line_{Scale(1), Scale(0), Scale(3), Scale(1), Scale(1),
                                 Scale(8), Scale(8), Scale(1), Scale(1)};
  Scale size_{1}, place_, at_{10}, backed_{1}, shift_, claim_{3}, link_{3}, left_out_, knee_{2}, fields_;
  Scale mark_at_{32}, mark_edge_{20}, mark_width_{20};
  Odds has_baseline_ = kMostly, is_usual_role_ = kMostly, regrains_{32}, are_ranks_ = kMostly;
  Odds is_named_{220}, keeps_charter_ = kMostly, keeps_line_{64};
};

}  // namespace meshtime
