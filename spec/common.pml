/* Sets are bit masks. */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define IS_SUBSET(left, right) (((left) & ~(right)) == 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* Asserts through a variable, so that a counterexample names the violated property. */
#define CHECK(property, condition) property = (condition); assert(property)

/* Like `for`, but also valid at the end of a d_step. */
#define FOR_EACH(index, count) for (index : 0 .. ((count) - 1)) {
#define END_FOR }; skip

#define WHEN(condition) if :: (condition) ->
#define END_WHEN :: else -> skip fi
