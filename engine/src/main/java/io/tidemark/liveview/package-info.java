/**
 * Computes views on a running cluster, from the events of final windows.
 *
 * <pre>
 * an owner of the event's key                 an owner of the view's key
 * pages --PartialMaker--> PartialSource ====> PartialFeed --Stepper--> StepStore --Grader--> AlertLog
 *                                                                          '---- ViewAnswers ----'
 * </pre>
 *
 * Nothing here is durable, or copied from another node: all follows from the archives.
 */
package io.tidemark.liveview;
