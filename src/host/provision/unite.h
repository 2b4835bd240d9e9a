// The first half of a merge: says again, on one branch of a roster, what only another has said.
#pragma once

#include <functional>

#include "device/roster/builder.h"

namespace meshtime {

struct United {
  RosterPtr roster;
  std::vector<std::string> taken;     ///< What the other branch brought, for people.
  std::vector<std::string> disputed;  ///< What the two had changed in different ways, and what came of it.
};

/// Signs now, with effect from then or from an earlier time.
using Signer = std::function<RosterAuthority(std::optional<TrueTime> effective)>;

/// `ours` with the devices, keys, revocations and other changes of `theirs`, ready for
/// `RosterAuthority::merge`. A device whose number is taken gets another. Throws BadInput.
United unite(const Signer& signer, const RosterPtr& ours, const RosterPtr& theirs);

/// For after the merge of `ours` and `theirs`: says again the places that the latter corrected. A correction
/// counts only for stamps of lower versions, and only now are all of that branch's lower. Throws BadInput.
RosterPtr with_their_moves(const Signer& signer, RosterPtr merged, const Roster& ours, const Roster& theirs);

/// For the owner of both branches' spares: `ours`, once its spare has given way to that of `theirs`, and that
/// has named its signer. Every release then accepts the merge. Throws BadInput.
RosterPtr under_their_spare(const RosterPtr& ours, const Roster& theirs, std::span<const KeyPair> spares,
                            TrueTime now);

}  // namespace meshtime
